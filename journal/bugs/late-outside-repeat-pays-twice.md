# Late outside repeat pays twice

- **Found by:** A review of the fixes for restores.
- **Showed as:** An outside payment that left after `backup off`, and was lost in a restore, is paid twice if it is first repeated over a day after `restore --finish`.
- **Cause:** Nobody remembers its key, and after that day a new key counts as new.
- **Fix:** [The hubs count the exits](../restores.md#the-hubs-count-the-exits). The day's timer is gone: outside payments wait for the operator until the last lost one is charged.
- **Test:** `tests/bugs/restores/late-outside-repeat-pays-twice.py`, and `doubt-ends-with-the-last-lost-exit.py`.
- **Cost:** If a lost one had failed, or there is no count, the operator must end the wait with `restore --all-repeated`.
