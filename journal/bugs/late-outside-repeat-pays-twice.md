# Late outside repeat pays twice

- **Found by:** A review of the fixes for restores.
- **Showed as:** An outside payment that left after `backup off`, and was lost in a restore, is paid twice if it is first repeated over a day after `restore --finish`.
- **Cause:** Nobody remembers its key, and after that day a new key counts as new.
- **Fix:** None. The operator would have to decide on every outside payment for ever.
- **Test:** `tests/bugs/restores/late-outside-repeat-pays-twice.py`, which is expected to fail.
- **Cost:** None.
