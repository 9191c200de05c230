# A cancelled local row was paid after a restore

- **Found by:** Independent testing of restores.
- **Showed as:** A row to the same node failed, was cancelled, and was paid another way. After a restore by the guide, the last run paid it too.
- **Cause:** The repeated row was refused and not kept, so the repeated cancel found no payment and stopped nothing.
- **Fix:** [The row is listed](removed-local-row-is-lost-in-restore.md). Its cancel gets 429 until the operator has failed it, and then stops it.
- **Argued, not built:** To stop the row at the 429 would also stop one whose cancel had come too late, after a retry had paid it.
- **Test:** `restores/cancelled-local-row-is-paid-after-restore`, which has gained the operator's `restore --send`, and the repeat of a cancel that was told to wait.
- **Cost:** Those two steps.
