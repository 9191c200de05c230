# Huge credits stop `tallow books`

- **Found by:** Crediting several accounts with the largest amount. The release before does the same.
- **Cause:** The limit of 2^100 billionths holds for each account, but the client applies it to every figure that it reads, sums included. So does `tallow status` to the payouts that wait.
- **Left:** The node, its restarts and its JSON are right. A fix gives sums a type of their own in the API.
- **Test:** `business/huge-credits-stop-books-command`.
