# A new asset left a hub without its standby

- **Found by:** Independent testing of operations.
- **Showed as:** After an asset is added to the primary's config, the standby exits at the first deposit.
- **Cause:** Only each instance's config had the assets.
- **Fix:** A hub with standbys journals an asset's decimals when money moves in it. An instance goes by those where its own config would strand money.
- **Test:** `tests/bugs/operations/new-asset-leaves-hub-without-standby.py`.
- **Cost:** Such a hub keeps an asset that has money in it though its config drops it, where it used to refuse to start.
