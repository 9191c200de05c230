# A deposit that a node booked before its upgrade is credited again if the hub loses it, accepts that, and it is repeated

- **Found by:** Independent testing of the fixes to hubs.
- **Shows as:** A node of 4724764 credits a deposit of 50, and is upgraded. The hub loses the deposit, accepts that, and its operator repeats it with the same `--key`. The customer has 200 in place of 150. The hub's operator cannot know which release a member ran at the time. Added-up dust has the same gap.
- **Cause:** The old row is stored under its line, and `was_booked` looks only under the transfer.
- **Fix:** The old release never stored the key, so a repeat cannot be told from a new deposit. One that matches a lost row by account and amount is held for review, until each such row has had its repeat. To return it sends nothing back, and counts it against the loss. Added-up dust is in [the trail](../hub-restores.md#the-money-on-lost-lines).
- **Test:** `settlement/deposit-from-before-upgrade-credited-twice`, and `settlement/possible-repeat-waits-for-a-decision`.
- **Cost:** The operator decides. The first deposit for each account after such a loss looks through the lost lines once.
