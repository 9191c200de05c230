# A restart during a probe fails a small bill (open)

- **Found by:** Independent testing of [an attempted fix](flat-fee-overpays-small-bill-in-cents.md). It shows without that too.
- **Shows as:** A connector keeps 0.50. The payer of a bill of 0.24 is killed during a probe of 0.376. It repeats that probe, and fails with F04 and nothing sent.
- **Cause:** Not traced. The earlier sample is only in memory, so the probe that brings nothing may be taken for the route's price.
- **Tried:** Nothing, for lack of time.
- **Test:** `connectors/restart-in-probe-fails-bill`, which is expected to fail.
