# Lost refunds second try is skipped

- **Found by:** Independent testing of the fixes for restores.
- **Showed as:** A lost refund whose second try had gone to another node was paid twice.
- **Cause:** A fix made the first repeat ask about several tries. The shortcut through a refund's tries then passed them, so the other address was never asked.
- **Fix:** While repeats are expected, the shortcut passes no try that found nothing.
- **Test:** `tests/bugs/restores/lost-refunds-second-try-is-skipped.py`.
- **Cost:** None.
