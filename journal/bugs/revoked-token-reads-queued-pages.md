# A revoked token read later payments through requests that it had queued

- **Found by:** Independent testing of recent fixes.
- **Showed as:** Pages that it had asked for before showed a payment made 25 s after its revocation.
- **Cause:** A token was checked only when its request came, and [a request can wait long for its turn](slow-link-breaks-export.md).
- **Fix:** It is checked again when the turn comes.
- **Test:** `business/revoked-token-reads-queued-pages`.
- **Cost:** None.
