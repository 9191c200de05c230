# A maker took an old loss for money that its repeats could spend

- **Found by:** Independent testing of recent fixes.
- **Showed as:** With 10 EUR left, it sold 280 on false repeats.
- **Cause:** [The fix for false repeats](new-swap-as-repeat-passes-makers-limits.md) added each lane's loss back, since a capture for a forgotten swap looks like one.
- **Fix:** It adds back only what was never noted as drift.
- **Test:** `makers/old-loss-counts-as-own-money`.
- **Cost:** None.
