# The repeat of a refused run pays its mistyped row

**How it ended:** Fixed.

- **Found by:** Independent testing of the later fixes to restores.
- **Shows as:** A row to the same node is mistyped as 1,000, refused for lack of funds, and paid as 100. After a restore both runs are repeated, and the payee gets 1,000.
- **Cause:** Such a row is sent during a restore, and the lost window's deposits at the hub are credited before any repeat, so it finds money.
- **Failed attempt:** Having it only ask, as other rows do. [It was then paid out twice](lost-local-row-is-paid-out-twice.md).
- **Fix:** The node cannot tell whether the money came before the row or after. So it refuses such a row until the restore is finished. Unlike asking, that leaves the key free, and the last file pays it. If the node is to pay it out, it becomes a review.
- **Since then:** A refused row was forgotten, so [it is listed instead](removed-local-row-is-lost-in-restore.md).
- **Test:** `restores/refused-local-row-is-paid-by-its-repeat`.
- **Cost:** What a payee did with such a row's money can be repeated only after that. For a day, the operator releases each row that the node itself pays out.
