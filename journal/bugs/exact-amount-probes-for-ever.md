# An exact amount only probed until its timeout

- **Found by:** independent testing of the latest fixes
- **Showed as:** Behind a connector that rounds to cents, 27 of 300 orders sent probes until they failed or ended partial.
- **Cause:** In the attempt on [exact-amount-passed-after-narrow-decline](exact-amount-passed-after-narrow-decline.md), a packet that brought too little and one that brought too much each led to another probe.
- **Fix:** That fix is undone, since these are plain use and the bugs that it mended are rare or mild.
- **Test:** `tests/bugs/connectors/exact-amount-probes-for-ever.py`
- **Cost:** None. That bug has since been fixed in another way.
