# A follower kept asking through a dead relay

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** It converted nothing for 30 s, though another way to its leader was up.
- **Cause:** Each ask took the cheapest path, whatever had failed.
- **Fix:** The way keeps off the nodes of the last eight asks that failed.
- **Test:** `flights/follower-keeps-asking-a-dead-relay`.
- **Cost:** None.
