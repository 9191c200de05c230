# The repeat of a complete payment got `busy` after a stall

- **Found by:** An independent check of clients' requests under faults.
- **Showed as:** 429, which says that nothing was sent, after a pause of 0.7 s.
- **Cause:** The queue in front of the node's logic refused requests as `busy` without reading their keys.
- **Fix:** A request that is refused unread gets `unavailable`, whose outcome is unknown. `pay --file` sends such a line again.
- **Test:** The script of the same name in `tests/bugs`.
- **Cost:** Those refusals are 503, and no longer 429.
