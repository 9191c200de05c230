# A SIGTERM just before a restart in place was lost

- **Found by:** A lead from review of [the restart in place](damaged-index-stops-a-start.md), repeated on real processes.
- **Showed as:** A node met damage in its index as it started, and got SIGTERM in that second. It started again and served.
- **Cause:** Only a round read signals, and none follows the last. The end of a handover and a fenced primary had the same gap, in a hub too.
- **Fix:** The handler itself notes the signal, and a process that has had one does not start again. From that check until `exec`, the handler exits.
- **Test:** `operations/stop-is-lost-at-restart-in-place`.
- **Cost:** The crate `signal-hook`, since a handler of our own would need unsafe code.
