# A hedge that never arrived could not be discarded

- **Found by:** independent testing of the console.
- **Showed as:** The Desk offered only to send it again, also to the next person who signed in.
- **Cause:** The browser kept it under the dialog's title until the node had answered it.
- **Fix:** It is kept for its dealer, and a sign-out leaves only its key. Discarding looks for that key among the node's hedges, and waits until a request can no longer be on its way.
- **Test:** `tests/browser/colleagues.test.js`, the two tests of hedges.
- **Cost:** A hedge that waits for approval is not found by that search. The dialog points to the Approvals page.
