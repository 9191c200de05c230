# A removal from the config was dropped if the first run had been brief

- **Found by:** `removed-in-config-never-told`, which failed on a quiet machine.
- **Showed as:** A peer that was taken out of the config stayed, with only a warning.
- **Cause:** The folder had not yet noted that the journal took its file. The removal was then matched with the journal's own state from before that file, and passed for an edit that had been taken already.
- **Fix:** A folder that finds its own reading to be the only one that the journal has taken matches its edits with nothing.
- **Test:** `tests/bugs/operations/edit-after-brief-first-run-is-dropped.py`.
- **Cost:** None.

The first guess was the three commits that had just landed. It was a race that a busy machine hides. The first attempt matched every file only from its first value on, and the random test of filing refused that.
