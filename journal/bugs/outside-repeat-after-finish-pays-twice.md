# Outside repeat after finish pays twice

- **Found by:** A review of the fixes for restores.
- **Showed as:** An outside payment made after `backup off` and lost in a restore is paid twice if it is first repeated after `restore --finish`.
- **Cause:** A backup does not show that `backup off` followed it, and only orders before the finish wait for a decision.
- **Fix:** [The hubs count the exits](../restores.md#the-hubs-count-the-exits). While one may be missing, new outside payments wait for a decision. The first plan, to record `backup off` in the store, fails just when it is needed.
- **Test:** `tests/bugs/restores/outside-repeat-after-finish-pays-twice.py`, `only-backup-off-holds-later-payments.py`, and the random world's `lost_exits.rs`.
- **Cost:** Until then the operator decides each outside payment.
