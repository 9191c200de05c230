# A refused outside payment freed a retried local row

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A row to the node itself failed, its retry paid another node, and a restore lost both. The first run was repeated before the finish and after it. In between, its payee was refused a new outside payment for lack of money. The row was then paid here too.
- **Cause:** Any such refusal was taken for the missing exit, so the payee could switch [the guard](late-local-try-is-paid-beside-its-retry.md) off. The node has the same books, count and refusals as in [the history that the exception was for](local-row-and-its-outside-payment-wait-for-each-other.md), so the row must be listed in both, or paid in both.
- **Fix:** It is listed in both, and the exception is deleted. The other history's outside payment is safe, since [its refused key stays in doubt](refused-outside-repeat-stays-in-doubt.md).
- **Argued, not built:** To count only refusals of the operator's token would miss a customer's true repeat, and `late-local-try-waits-for-the-operator --early --unfunded` shows the bug with that token.
- **Test:** `restores/refused-outside-payment-frees-a-retried-local-row`.
- **Cost:** In the other history the operator charges once more, and its script has gained that step.
