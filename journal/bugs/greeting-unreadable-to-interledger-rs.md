# No receiver on interledger-rs could be paid

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** F02 at once.
- **Cause:** The greeting has an empty address, which that receiver cannot parse.
- **Fix:** After a final Reject the greeting names an address that leads nowhere.
- **Test:** `a_receiver_that_cannot_read_an_empty_address_is_paid`.
- **Cost:** One more round trip to such a receiver.
