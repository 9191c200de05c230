# Runs at full size

## Questions

One machine of 32 cores cannot hold 10,000 busy nodes: 3,500 collapsed on 14 cores. So these need 32 machines of 8 cores, which is the size that the scenarios name.

1. Are 10,000 nodes ready in 30 s from a cold start, and what then limits `ten-thousand.toml`? The first seconds' p99 of 10 s on 0873548 was never reproduced on one machine.
2. What is bad in `bad-hour.toml` at full size? Its form of 100 nodes passed even on 0873548's logic, so it shows nothing.
3. Do marks and the quicker rounds halve the wait of `remittances-peak.toml` when commits cross a real network?
