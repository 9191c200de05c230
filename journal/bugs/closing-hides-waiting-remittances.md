# Closing an account hid the remittances that waited in it

- **Found by:** Independent testing of the guides.
- **Showed as:** The account "keeps 0.00", with 50 waiting to be collected and no lane left for its return.
- **Cause:** The message left out what is held, and the guide had no step for it.
- **Fix:** The message gives the held sum, and the guide ends remittances, reviews and returns before any peer is removed.
- **Test:** `operations/closing-hides-waiting-remittances`.
- **Cost:** None.
