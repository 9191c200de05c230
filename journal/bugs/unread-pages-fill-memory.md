# One customer made the node hold 7.5 MB for each connection

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** 2.2 GiB from 300 requests for a large page of history, whether or not they were read.
- **Cause:** The account's turn ended when the page was built, and the whole page was then copied into the connection's buffer, which keeps its size.
- **Fix:** A turn lasts until the page has been sent, in pieces of 16 KiB. Statements and pending payments take turns too. The operator has turns of its own, so a slow customer cannot keep it out.
- **Test:** The script in `tests/bugs`.
- **Cost:** An account that leaves four pages unread waits for its fifth.
