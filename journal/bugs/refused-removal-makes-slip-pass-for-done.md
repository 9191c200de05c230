# A refused removal made a slip pass for done

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After a 403 for the removal of a peer that never was, `peer remove` said that it had removed it.
- **Cause:** The command took any such request among the actions for an earlier removal.
- **Fix:** One that was answered with a 4xx does not count. An unconfirmed one still does.
- **Test:** `tests/bugs/requests/refused-removal-makes-slip-pass-for-done.py`.
- **Cost:** A removal that had to wait for approval is recorded with 403, so its repeat afterwards says that there is no such thing.
