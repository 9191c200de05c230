# Approved repeat skips undecided

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A lost outside payment that is repeated during a restore is paid twice if its approval comes after `restore --finish`.
- **Cause:** `allow_for_repeat` asks whether the node is restoring at the approval, not at the request.
- **Fix:** An approved request is judged by when it was made: `Aftermath::asked_at`. That covers the rows of a file, and payments within Tallow that are approved over a day after the finish.
- **Test:** `tests/bugs/restores/approved-repeat-skips-undecided.py`.
- **Cost:** None.
