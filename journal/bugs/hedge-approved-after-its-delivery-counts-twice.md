# A hedge that is approved after its delivery counts twice

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A maker with a limit of 1,000 EUR was short 800. A purchase of 800 waited for approval, the bank delivered, and the approver came last. The flat maker read long 800, and sold 1,499.
- **Cause:** Only a recorded hedge awaited its money. So the deposit worked the position off, and the approval moved it again.
- **Fix:** While hedges wait, the node keeps a row for each of their assets: what its own money has done, and which hedges waited for money in that direction. An approval counts the hedge as if it had come before that money, on both sides. Each sum goes to one hedge, and a withdrawal that comes back before the approval goes to none.
- **Not chosen:** Letting the approval go stale. The same request would then be made again, and count twice. And any deposit would void every waiting hedge.
- **Test:** `makers/hedge-approved-after-its-delivery-counts-twice`, also with `--restart`, `--larger`, `--paid` and `--twins`, and the tests in `prices/early.rs`.
- **Cost:** A new kind of row, written for each deposit or withdrawal while a hedge waits. No older layout changes.
- **Limits:** Money that moved under 7ee4699c, while the hedge waited there, is in no such row. A withdrawal that comes back after the approval opens the position again, and is not awaited again. The form [with a restore](repeated-hedge-counts-twice-after-restore.md) is open.
