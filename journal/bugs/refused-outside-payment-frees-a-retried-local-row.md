# A refused outside payment frees a retried local row

- **Found by:** Independent testing of the fixes to restores.
- **Shows as:** A row to the node itself fails, its retry pays another node, and a restore loses both. The first run is repeated before the finish and after it. In between, its payee is refused a new outside payment for lack of money. The row is then paid here too.
- **Cause:** Any such refusal is taken for the missing exit, so the payee can switch [the guard](late-local-try-is-paid-beside-its-retry.md) off.
- **Test:** `restores/refused-outside-payment-frees-a-retried-local-row`, expected to fail.
