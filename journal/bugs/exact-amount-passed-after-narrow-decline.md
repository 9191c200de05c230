# An exact amount was still passed after a narrow packet was declined

**Still open.**

- **Found by:** Independent testing of the fix of [exact-amount-passed-in-cents](exact-amount-passed-in-cents.md).
- **Shows as:** An exact 0.52 was delivered as 0.55, within the payer's limit.
- **Cause:** The limit on the last packet was kept as the receiver's room, which the next reply replaced.
- **Tried:** Sending as a probe any packet that might bring too much. Of 300 random payments, two passed their amount before and none after, but [others probed for ever](exact-amount-probes-for-ever.md), so it was undone. Probes need an end, after which the closest packet goes.
- **Test:** `connectors/exact-amount-passed-after-narrow-decline`, which is expected to fail.
