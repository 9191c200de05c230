# With one end on 0.5, what both ends lost is given twice

- **Found by:** [Trials of the restores' fixes](../changed-checks-17.md).
- **Shows as:** If both ends lose a return and either runs 0.5, the customer gets 40 for 20, with no review. If both lose a remittance, a receiver on 0.5 gives a second till what the first had taken.
- **Cause:** The guards are new in this release. A return needs the mark of the end that sends it back and the check of the end that gets it, and a take needs the receiver's.
- **Still open:** Upgrade both ends. The changelog says so.
- **Test:** `restores/return-that-both-ends-lost-is-given-twice --released-sender`, `restores/return-that-both-ends-lost-is-given-twice --released-receiver`, `restores/remittance-that-both-ends-lost-is-paid-out-twice --released`.
