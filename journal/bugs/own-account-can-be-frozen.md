# Freezing `_node` made a return fail after it had been decided

- **Found by:** Independent testing of the API, as a lead.
- **Showed as:** The return got 403, and its review had become `returning`.
- **Cause:** The node's own account took a freeze like any other that has books.
- **Fix:** It is refused.
- **Test:** `the_account_that_sends_returns_cannot_be_frozen`.
- **Cost:** None.
