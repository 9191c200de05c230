# A relay that restarted without its hub shunned an honest peer

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** It took 3,000 funded payments for a flood.
- **Cause:** The measure of a peer's largest hold began at zero, and only a hub's report raised it.
- **Fix:** It begins at the credit that the journal shows.
- **Test:** `flights/restart-in-hub-outage-shuns-honest-peer`.
- **Cost:** None.
