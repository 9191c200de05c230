# A maker sold money that had just been withdrawn

- **Found by:** independent testing of payments.
- **Showed as:** 10,311 KES of a customer's was unbacked.
- **Cause:** Own money was read only at a repricing.
- **Fix:** Each conversion is checked against the own money that is left. It is counted again at each withdrawal and credit, and once a second.
- **Test:** `lab/tests/engine/swaps.rs`, and both scripts.
- **Cost:** None.
