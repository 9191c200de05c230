# A deposit that a hub has lost is credited again if it is repeated under a new operator key

- **Found by:** Independent testing of the fixes to hubs.
- **Shows as:** A deposit of 50 for a customer is credited, and lost with the hub's data. The hub accepts the loss and its operator's key is rotated, as it would be after a break-in. The deposit is repeated with the same `--key`. The customer has 200 in place of 150.
- **Cause:** The node knows a transfer by its sender's key, but the hub lets a new operator inherit the old one's idempotency keys. So the repeat has another sender, and `was_booked` misses it.
- **Fix:** In [the trail](../hub-restores.md#the-money-on-lost-lines) the operator's movements are named without its key. The hub tells a node which keys those were.
- **Test:** `settlement/new-operator-key-credits-lost-deposit-twice`.
- **Cost:** One more kind of frame, which older nodes ignore.
