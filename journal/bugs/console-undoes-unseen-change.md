# A dialog undid a colleague's change

- **Found by:** independent testing of the console.
- **Showed as:** Capital showed 4,000,000, a colleague set 1,000,000, and saving 3,500,000 raised it without a word. Of two relays that were barred at once, one bar was lost.
- **Cause:** Bands, lanes and budgets named a state that the page had read just before its write, and not the one that its user saw. Capital, holders, relays, accepted minimums, unfreezing and a hub's names named none.
- **Fix:** Each names what its dialog showed, and a relay has a route of its own. [The design](../naming-what-was-seen.md) has the options.
- **Test:** `tests/browser/colleagues.test.js`, and "a member that a colleague has renamed…" in `hub.test.js`.
- **Cost:** A freeze and a screening store their time.
