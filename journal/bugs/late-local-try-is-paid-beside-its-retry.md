# A late local try is paid beside its retry

- **Found by:** Reading the fix of [a row and an outside payment that waited for each other](local-row-and-its-outside-payment-wait-for-each-other.md).
- **Showed as:** A row to the node itself failed, and its second try paid another node. Both runs were first repeated after the finish, which is later than the guide says. The first try could now be paid, and was.
- **Cause:** After the finish a local row does not wait for missing exits. The count does not say whether one is this row's retry, for which it must wait, or a payment of its money, for which it must go.
- **Fix:** None yet. To hold the row and remember the outside keys that are refused would not help a client that stops at the refused row. Not tried.
- **Test:** `tests/bugs/restores/late-local-try-is-paid-beside-its-retry.py`.
