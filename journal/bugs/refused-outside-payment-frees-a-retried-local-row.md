# A refused outside payment frees a retried local row

- **Found by:** Independent testing of the fixes to restores.
- **Shows as:** A row to the node itself fails, its retry pays another node, and a restore loses both. The first run is repeated before the finish and after it. In between, its payee is refused a new outside payment for lack of money. The row is then paid here too.
- **Cause:** Any such refusal is taken for the missing exit, so the payee can switch [the guard](late-local-try-is-paid-beside-its-retry.md) off.
- **Why it is open:** When the row is repeated after the finish, the node has the same books, count and refusals as in [the history that the exception is for](local-row-and-its-outside-payment-wait-for-each-other.md). So the row must be listed in both, or paid in both.
- **Argued, not built:**
  - To list it always has that history's outside payment paid again after `restore --all-repeated`.
  - To also keep the refused keys in doubt after `--all-repeated` would pay nothing twice, unless the node restarts. But that payment would wait for one more `--charge`, which its script does not give.
  - To count only refusals of the operator's token would miss a customer's true repeat, and `late-local-try-waits-for-the-operator --early --unfunded` shows the bug with that token.
  - To store a refused outside order and list it for the operator could satisfy both. It is a new design, since an unfunded order leaves no record today.
- **Test:** `restores/refused-outside-payment-frees-a-retried-local-row`, expected to fail.
