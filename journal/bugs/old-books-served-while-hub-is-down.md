# A node that had gone back with its mirrors served its old books while its hub was down

- **Found by:** reading the fix of [two-old-copies-start-silently](two-old-copies-start-silently.md).
- **Showed as:** ready, with a balance of 100 in place of 400.
- **Cause:** a start that no mirrors vouched for waited 2 s for its hubs, and then took silence for consent. It also made witnesses of its mirrors, so the next start did not wait at all.
- **Fix:** such a start keeps the API closed until one hub where the node has an account has answered. The doubt is journalled. A run that died before its first batch vouches for nothing.
- **Test:** the script of this name, and `p7_books_that_no_mirror_vouched_for_await_a_hub_through_any_restart` in `crates/engine/src/funding/tests`.
- **Cost:** after a power cut that takes a node and a mirror, customers are not served while all of its hubs are down, unless it is started with `accept_loss`. It still relays for peers, within their bounds.
- **Tried first:** waiting for any hub with an account. A node that had just been upgraded then stayed closed until its hub was, so only a hub of this release that has answered once is waited for.
- **Not chosen:** waiting for every hub. One hub that is lost would then stop all methods at each power cut. A node without mirrors does not wait either, since none of its starts could do without a hub.
