# A late local try was paid beside its retry

- **Found by:** Reading the fix of [a row and an outside payment that waited for each other](local-row-and-its-outside-payment-wait-for-each-other.md).
- **Showed as:** A row to the node itself failed, and its second try paid another node. Both runs were first repeated after the finish, which is later than the guide says. The first try could now be paid, and was. A refund's tries did the same.
- **Cause:** After the finish a local try did not wait for missing exits. The count does not say whether one is its retry, for which it must wait, or a payment of its money, for which it must go.
- **Fix:** While an exit may be missing, such a row, batch line or refund is listed by `restore --undecided`. `--charge` makes it, and `--send` fails it, so neither answer to "had it been paid?" pays twice. A row goes by itself only if it was repeated before the finish, and its payee was then refused just as many outside payments for lack of money as the hubs miss.
- **Argued, not built:** To list every such row would leave the outside payment refused, and an operator who then says `--all-repeated` has it paid again. To let any row go that was repeated before the finish would pay twice for a client that retries its first run until it is taken.
- **Since then:** [No such row goes by itself](refused-outside-payment-frees-a-retried-local-row.md).
- **Test:** `restores/late-local-try-is-paid-beside-its-retry`, `late-local-try-waits-for-the-operator` and `charged-local-row-funds-its-outside-payment`.
- **Cost:** The operator decides these while an exit may be missing, new ones too. The run with the retry is refused until then. The refusals before the finish are kept only in memory, so a restart leaves more rows to the operator.
