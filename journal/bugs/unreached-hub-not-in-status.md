# `status` and the metrics said nothing of a hub that was down before its first balance

- **Found by:** independent testing of the operator's tools.
- **Showed as:** No problem and no `tallow_hub_up`, for a hub that was down at an upgrade or before the first deposit.
- **Cause:** Both went by the methods that the node knew at that hub, and it knew none.
- **Fix:** The status lists `down_hubs`, from the settings. Such a hub has `hub_up` with the method `*@NAME`.
- **Test:** The script, in both forms.
- **Cost:** None.
