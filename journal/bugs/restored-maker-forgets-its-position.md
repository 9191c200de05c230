# Restored maker forgets its position

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A restored maker forgets the swaps of the lost window, and can pass its position limit.
- **Cause:** `peer write-off` and `peer claim` do not move the positions.
- **Fix:** Until a day after the finish, the positions follow what the lanes gain and lose without a packet, less what repeats are charged: `follow_lost_swaps`. Booking only `peer write-off` and `peer claim`, as planned, would have missed what the hub had already captured, left the limit open until the write-off, and counted customers' own payments as swaps.
- **Test:** `tests/bugs/restores/restored-maker-forgets-its-position.py`.
- **Cost:** A customer's lost receipt, or a real loss in that day, counts as position too. The lost swaps are in no list of trades.
