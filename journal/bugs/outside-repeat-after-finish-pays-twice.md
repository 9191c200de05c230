# Outside repeat after finish pays twice

- **Found by:** A review of the fixes for restores.
- **Showed as:** An outside payment made after `backup off` and lost in a restore is paid twice if it is first repeated after `restore --finish`.
- **Cause:** A backup does not show that `backup off` followed it, and only orders before the finish wait for a decision.
- **Fix:** [The hubs remember `backup off`](../restores.md#who-remembers-backup-off). If one shows it, or the books cannot rule it out, new outside payments wait for a decision until a day after the finish. The first plan, to record it in the store, fails just when it is needed.
- **Test:** `tests/bugs/restores/outside-repeat-after-finish-pays-twice.py`, `only-backup-off-holds-later-payments.py`, and the random world's `lost_exits.rs`.
- **Cost:** After such a restore the operator decides each outside payment for a day. After `backup off`, the first outside payment waits until a hub has answered.
