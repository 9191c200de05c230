# Restore charge takes the whole limit

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** `restore --charge` takes the whole limit of an exact outside payment, not what it cost.
- **Cause:** `doubt_if_undecided` puts the whole principal in doubt.
- **Fix:** None, and none has been tried. A plan: Let a line of the file say what was sent, and refuse an exact payment without that.
- **Test:** `tests/bugs/restores/restore-charge-takes-the-whole-limit.py`, which is expected to fail.
- **Cost:** None.
