# Huge credits stop `tallow books`

- **Found by:** Crediting several accounts with the largest amount. The release before does the same.
- **Cause:** The limit of 2^100 billionths holds for each account, but the client applies it to every figure that it reads, sums included. So does `tallow status` to the payouts that wait.
- **Fix:** Sums over accounts, and every signed figure, are read up to 2^124 billionths. No request states either.
- **Test:** `business/huge-credits-stop-books-command`.
