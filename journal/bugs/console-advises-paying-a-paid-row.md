# The console advised paying a row that its next try had paid

- **Found by:** Independent testing of the clients.
- **Showed as:** A payroll's remittance came back, and `--retry-failed` paid it. Its first try still said "Get a new quote to try again". A day later that gave the payee 200 for a row of 100.
- **Cause:** `adviceFor` took every payment for one that the console had sent.
- **Fix:** It offers a new quote only for the console's own keys. Any other payment that failed or came back is left to where it was sent, and a row to `--retry-failed` or `--cancel`. A slash in the key was not taken as the sign of a row, since a file that is run with no `--key` has none.
- **Test:** `tests/browser/payroll.test.js`.
- **Cost:** A program's failed payment no longer gets the console's advice on price or amount. Its cause is still shown.
- **Left:** The console does not look up a row's later tries, and has no button to cancel a failed row. It still sends whatever is typed into its form.
