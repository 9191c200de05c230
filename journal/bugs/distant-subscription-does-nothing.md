# A subscription to a distant maker did nothing

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** A node that is no maker sent no asks.
- **Cause:** The way was sought only between the methods of the node's own maker.
- **Fix:** It is sought over any lanes.
- **Test:** `flights/distant-subscription-does-nothing`.
- **Cost:** None.
