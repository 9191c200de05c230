# After a broken link, no hop beyond it got the extra time

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A link was reset, and then the receiver took 5 s to commit. The relay lost the whole payment.
- **Cause:** `Delayed` and `Extended` were each sent once, link or no link. A break grants the time, so its `Extended` was always lost. A `Delayed` that came while the source was away was dropped too.
- **Fix:** A flight records what it granted, and says so whenever it is asked. One that still wants time asks again when its source names it in `Open`. A deadline still moves once, only after a `Delayed` or a break ahead, and never beyond the source's.
- **Test:** `tests/bugs/flights/broken-link-swallows-later-delay.py`, also with `--away`.
- **Cost:** None.
