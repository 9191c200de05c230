# A removed local row was lost in a restore

- **Found by:** Independent testing of restores.
- **Showed as:** A row to the same node was paid, and then taken out of the file. After a restore by the guide its payee had nothing. If the row had been changed to name somebody else, which the first books refused, that account got the money.
- **Cause:** Such a row [was refused until the finish](refused-local-row-is-paid-by-its-repeat.md), and nothing was kept of it. That took the last file to have every row as it was paid.
- **Fix:** A payment that may only ask, and goes to the node itself, is listed for the operator. That now includes a row, also across currencies, so the refusal is deleted, and so is the separate hold for a missing retry. Two kinds still fail, since their next try stands for them: the command's look-ahead, and a refund across currencies.
- **Why not without the operator:** A row that was paid and then wrongly corrected, and one that was refused and then rightly corrected, give the node the same books and the same repeats.
- **Foreseen:** A listed row holds its key, so a corrected row to another node cannot ask what it had paid under that key. If the operator failed the first one after the day of repeats, the second try would pay again. So such a key gives way to that question at any time.
- **Test:** `restores/removed-local-row-is-lost-in-restore`, which has gained the operator's `restore --charge` and one more run. `refused-local-row-is-paid-by-its-repeat --late` shows the foreseen case.
- **Cost:** The operator decides each lost row to the node itself, by the first run's output. Until then it holds its money, and later runs cannot book its retry.
