# After an upgrade, a reload of a hub's stale config puts a replaced operator key back in office

- **Found by:** Independent testing of the fixes to hubs and prices.
- **Showed as:** Under 4724764 a hub's operator key is rotated at the primary alone. After a rolling upgrade the real key is in office. Its config is reloaded, and it deposits. The standby takes over and rightly keeps it. Then the standby gets a SIGHUP with no edit: the leaked key creates money, and the real one is refused.
- **Cause:** A key that took office at the upgrade stayed assumed for ever, so any reload from a used folder could bring back any former key.
- **Fix:** A key that format 2's log added last is not assumed at all. One that a checkpoint left in doubt is assumed until the first reload, and only a config that has not changed since format 2 can then name another former key.
- **Test:** `no_stale_config_returns_a_key_once_the_log_or_a_reload_has_named_its_successor` and the test after it in the ledger's tests, and the script in `tests/bugs`.
- **Cost:** If the wrong key is settled so, the right one takes an edit and two reloads, which the hub's log describes.
- **What cannot be known:** After a checkpoint, with two configs that disagree, the first reload decides. Format 2's data is the same whichever of them is right.
- **Rejected:** Ending the doubt at the key's first use. Whoever held a leaked key could then settle it.
