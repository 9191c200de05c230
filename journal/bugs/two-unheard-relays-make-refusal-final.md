# Two relays that were down made a refusal final

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** F08 in 0 ms after a restart, though both were back a second later.
- **Cause:** A refusal waited only for one unheard node that two known ones named.
- **Fix:** It waits whenever two known nodes name any unheard ones, since those may be linked.
- **Test:** `flights/two-unheard-relays-make-refusal-final`.
- **Cost:** More payments that cannot pass wait for their timeout.
