# An exact amount was still passed after a narrow packet was declined

- **Found by:** Independent testing of the fix of [exact-amount-passed-in-cents](exact-amount-passed-in-cents.md).
- **Showed as:** An exact 0.52 was delivered as 0.55, within the payer's limit.
- **Cause:** The limit on the last packet was kept as the receiver's room, which the next reply replaced.
- **Fix:** Each rate that is learnt says how much can safely be sent at it. A packet beyond that goes as a probe first, as does the first after a restart.
- **Test:** The script. Of 300 random exact payments in cents, two passed their amount before and none after, and the same four failed for lack of room.
- **Cost:** Sometimes one more probe, in place of one more packet.
