# A local row and its outside payment waited for each other

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A lost row had paid an account of the same node, which had paid a wallet. Both repeats were refused until `restore --all-repeated`, and the wallet was then paid again.
- **Cause:** The row was refused while an exit was missing, and that exit needed the row's money.
- **Fix:** A row to the node itself goes after the finish if the missing exits lack only its money. The outside payment then has its money, and waits for the operator.
- **Cost:** At first every such row went, which brought back [a late repeat's double payment](late-local-try-is-paid-beside-its-retry.md).
- **Since then:** [No such row goes by itself](refused-outside-payment-frees-a-retried-local-row.md).
- **Test:** `tests/bugs/restores/local-row-and-its-outside-payment-wait-for-each-other.py`.
