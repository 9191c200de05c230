# Outside repeat after finish pays twice

- **Found by:** A review of the fixes for restores.
- **Showed as:** An outside payment made after `backup off` and lost in a restore is paid twice if it is first repeated after `restore --finish`.
- **Cause:** A backup does not show that `backup off` followed it, and only orders before the finish wait for a decision.
- **Fix:** None, and none has been tried. A plan: Record `backup off` in the store where it can be reached.
- **Test:** `tests/bugs/restores/outside-repeat-after-finish-pays-twice.py`, which is expected to fail.
- **Cost:** None.
