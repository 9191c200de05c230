# An old twin that met damage in its index fenced the newer copy

- **Found by:** A lead from review of [the restart in place](damaged-index-stops-a-start.md), repeated on real processes.
- **Showed as:** A node without standbys was cut off from its mirrors, and was started elsewhere. The old copy met damage in its index. When the cut healed it served again, and the newer copy exited as fenced. Nothing was lost.
- **Cause:** The restart in place was an ordinary start, which outbids every earlier one.
- **Fix:** It carries the number of its last epoch over, and exits as fenced if a mirror has promised a later one. With standbys it stands by, as before.
- **Test:** `journal/old-twin-with-damaged-index-fences-newer`.
- **Cost:** None.
