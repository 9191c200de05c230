# A maker's deposit during an upgrade from the first release never reduced its position

- **Found by:** independent testing of upgrades.
- **Showed as:** It stayed 2,000 KES shorter than it was.
- **Cause:** Lines from before a method was traded cover nothing, and the first release had not stored since when it traded.
- **Fix:** That release stored the hub's totals as far as it had counted them. Earlier lines now count for as much as those totals have grown.
- **Test:** `prices/risk.rs`, and the script.
- **Cost:** None.
