# A return from the console left its payment `arrived`

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** The payer of a screened invoice never heard of the return, and lost her fee of 5.
- **Cause:** The dialog always sent the address that it showed, and a return with an address is a plain payment.
- **Fix:** It sends one only if that differs from the one that the node has.
- **Test:** `tests/browser/returns.test.js`.
- **Cost:** None.
