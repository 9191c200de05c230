# The console put "main" in front of the account that was being typed

- **Found by:** Browser tests that failed now and then on a loaded machine.
- **Showed as:** "There is no account named mainrival."
- **Cause:** The usual account was filled in when the list of accounts came, if the field was still empty, even with the cursor in it.
- **Fix:** A field that has the focus is left alone.
- **Test:** `customers.test.js`, "the usual account is not put into a field that the operator has entered".
- **Cost:** None.

The first guess was a stalled price feed. The tests now print the page when a wait times out, which showed the cause.
