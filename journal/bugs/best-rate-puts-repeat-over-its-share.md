# A maker with no price lost a large swap, whose question was over its share

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After a crash of a second, it lost all of 434.52 EUR. The second release did too.
- **Cause:** The question offers the best recent rate, which put it over seven eighths of the lane's cap. The first copy had been under that.
- **Fix:** A question needs no share of the lane, only room under its cap and credit.
- **Was left:** One that the best rate puts over the cap itself is still not asked. That was read in the code, and not run.
- **Ended by:** [Flights](../flights.md), which need no room to ask. With `--over-cap` the third release loses 434.52 EUR, and now nothing is lost.
- **Test:** `makers/best-rate-puts-repeat-over-its-share`.
- **Cost:** For 15 s after a maker's crash, a peer's repeats can take the whole of a lane, as far as [its ceilings](new-swap-as-repeat-passes-makers-limits.md) go.
