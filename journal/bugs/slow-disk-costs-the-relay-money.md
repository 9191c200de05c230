# A receiver's slow disk cost the relay before it money

- **Found by:** Independent testing under overload.
- **Showed as:** With syncs of 1.5 to 2.3 s, the relay lost 40 to 230 USD at a time.
- **Cause:** A bundle that comes just after a slow sync has begun waits for that one and its own, which is more than its 4 s. The receiver cannot take the Fulfill back.
- **Fix:** A node whose commit is slow says so, and each hop back to the sender waits 5 s more. See [Delayed Fulfills](../delayed-fulfills.md).
- **Test:** `load/slow-disk-costs-the-relay-money`, and `crates/lab/tests/engine/delays.rs`.
- **Cost:** A new frame. A dishonest hop can hold a bundle for 9 s in place of 4. A commit of over 9 s, or 6.5 s after a conversion, still loses, as does one behind a node of the release before.
