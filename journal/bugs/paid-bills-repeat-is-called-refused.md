# Paid bill's repeat is called refused

- **Found by:** Independent testing of clients.
- **Showed as:** The repeat of a paid bill with a higher limit exited with 3.
- **Cause:** The node stores what the bill lacked as the exact amount, and the command could not tell that from `--deliver`.
- **Fix:** A payment shows `for_due`, and `check_same` then needs no amount from the repeat.
- **Test:** `clients/paid-bills-repeat-is-called-refused`.
- **Cost:** One more field in the API. A node on 7ee4699c does not send it.
