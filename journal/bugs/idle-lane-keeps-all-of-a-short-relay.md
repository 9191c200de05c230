# A relay kept all of its 40 in one idle lane, and relayed nothing

- **Found by:** Independent testing of the fixes to funding.
- **Showed as:** A payment of 1 to another peer failed with T04.
- **Cause:** An idle lane's floor was all of the money, when that was under a large packet.
- **Fix:** As for [idle-floors-refuse-a-relayed-whole-payment](idle-floors-refuse-a-relayed-whole-payment.md).
- **Test:** `settlement/idle-lane-keeps-all-of-a-short-relay`.
- **Cost:** The same.
