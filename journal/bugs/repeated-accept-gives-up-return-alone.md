# The repeat of an approved accept gave a return up with no approver

- **Found by:** Independent testing of the fix that let such a repeat through.
- **Showed as:** `--accept 0` was approved while a remittance waited at its bureau. Once its return was awaited, one person's repeat gave it up, and the customer got 19.956 of 20 back.
- **Cause:** `has_accepted` took any repeat of the minimum in force to change nothing. But an accept ends the wait if the return is awaited and has reached the minimum, which was not so the first time.
- **Fix:** Such a repeat waits for approval. Making it do nothing would have left a customer with no policy unable to give the return up.
- **Test:** `requests/repeated-accept-gives-up-return-alone`.
- **Cost:** None.
