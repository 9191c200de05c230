# Approved repeat skips undecided

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A lost outside payment that is repeated during a restore is paid twice if its approval comes after `restore --finish`.
- **Cause:** `allow_for_repeat` asks whether the node is restoring at the approval, not at the request.
- **Fix:** None, and none has been tried. A plan: Mark the requests that wait during a restore.
- **Test:** `tests/bugs/restores/approved-repeat-skips-undecided.py`, which is expected to fail.
- **Cost:** None.
