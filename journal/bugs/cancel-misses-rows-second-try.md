# A cancellation missed a row's second try

- **Found by:** Independent testing of clients.
- **Showed as:** It said that nothing had arrived, and the row was then paid.
- **Cause:** It reached only the first try, which had failed.
- **Fix:** As for [a lookup](paid-row-is-looked-up-as-failed.md).
- **Test:** `remittances/cancel-misses-rows-second-try`.
- **Cost:** The same.
