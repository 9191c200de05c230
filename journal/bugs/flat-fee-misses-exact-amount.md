# Behind a flat fee, an exact payment can bring a cent too much, or fail within its limit

**Still open.**

- **Found by:** A sweep of orders on real nodes, to check the fix of [flat-fee-splits-exact-payment](flat-fee-splits-exact-payment.md). The second release does the same.
- **Shows as:** Behind a connector that keeps 0.01 of each packet, an exact 1.15 with a limit of 1.18 brings 1.16. An exact 1.00 with a limit of 1.02 fails with F04 and sends nothing.
- **Cause:** The estimate takes what arrives as proportional to what is sent. A packet that falls short shows its amount rounded down, so the correction can be too large. Under a tight limit that packet also seems to miss the order's rate.
- **Tried:** Sending two thirds of the rest first, which [was far worse](flat-fee-splits-exact-payment.md). Probing any packet that might bring too much made others [probe for ever](exact-amount-probes-for-ever.md).
- **Not tried:** Searching between a packet that brought too little and one that would bring too much.
- **Test:** `connectors/flat-fee-misses-exact-amount`, which is expected to fail.
