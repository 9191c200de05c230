# An idle relay with 350 never carried a whole payment of 150

- **Found by:** Independent testing of the fixes to funding.
- **Showed as:** T04 for 30 s, with two thirds of the money in three idle lanes.
- **Cause:** Idle lanes kept half of the money and a large packet. Before the fix of [small-balance-funds-no-lane](small-balance-funds-no-lane.md) the last of that stayed free by accident.
- **Fix:** That large packet gives way to a refused bundle of up to half of the money.
- **Test:** `settlement/idle-floors-refuse-a-relayed-whole-payment`.
- **Cost:** A peer whose bundles are refused can take idle lanes down to half of the money.
