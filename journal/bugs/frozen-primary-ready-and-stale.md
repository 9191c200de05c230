# A frozen, replaced primary said it was ready, and served old history

- **Found by:** independent testing of the journal.
- **Showed as:** 204 from `/ready`, and a page without the latest credit.
- **Cause:** each error in the API's checks was read as all is well.
- **Fix:** a logic that does not answer is a 503.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** `/ready` is 503 while a question has waited half a second for the logic.
