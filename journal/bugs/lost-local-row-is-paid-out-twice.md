# Lost local row is paid out twice

- **Found by:** Independent testing of the fixes for restores.
- **Showed as:** A lost row to a bureau at the same node came again under another id, and could be paid out twice.
- **Cause:** A fix let every row only ask during a restore. A receipt at the same node is lost too, so asking just used up the key.
- **Fix:** [Such a row is made again](../restores.md#tries) if it stays in one method. Otherwise its retry waits for the operator. To send those too was dropped: one that had failed by its price might then pay a row that a later try had paid elsewhere.
- **Since:** Making it again [paid a refused row](refused-local-row-is-paid-by-its-repeat.md). It is now refused with its key free, and waits for the operator when it comes later.
- **Test:** `tests/bugs/restores/lost-local-row-is-paid-out-twice.py`. Also `lost-local-swap-row-is-held.py`.
- **Cost:** Until a day after a restore, the operator releases each retried row that the node itself is to pay out.
