# A relay with very little money leaves it with an idle lane

**Still open.**

- **Found by:** a random test of nodes with little money.
- **Shows as:** A relay has 80 and hold limits of 1,000. A relayed payment of 150 in pieces ends `partial`, with 79.65 on the other lane. The relay's own customers are not affected.
- **Cause:** Relayed traffic never takes a lane's floor of one large packet, and here the floors are all the money. What each piece earns goes to fill them.
- **Tried:** Leaving idle lanes at most half of a small sum. That cut the failures of a random test from 15% to 2% of its seeds, but lanes that were lately used keep their floors too. It also breaks the rule that a lender keeps a large packet, which two tests check. Floors might yield only while relaying brings the money back.
  Idle lanes now [give way to a refused bundle](idle-floors-refuse-a-relayed-whole-payment.md). With that the script has passed, after 13 s, but lanes that were lately used still keep their floors.
- **Test:** `settlement/idle-floor-stalls-tiny-relay`, which is expected to fail.
