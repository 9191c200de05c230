# An exact amount was still passed after a narrow packet was declined

- **Found by:** Independent testing of the fix of [exact-amount-passed-in-cents](exact-amount-passed-in-cents.md).
- **Showed as:** An exact 0.52 was delivered as 0.55, within the payer's limit.
- **Cause:** The limit on the last packet was kept as the receiver's room, which the next reply replaced. A restart forgot it too.
- **Fix:** When that limit is lost, the next packet is a probe. After a restart that happens once, and after refusals at most twice for each packet that is paid.
- **Test:** `connectors/exact-amount-passed-after-narrow-decline`, and `outside::doubt::cents::an_exact_amount_is_not_passed_after_a_narrow_packet_has_fallen_short`.
- **Cost:** A probe or two more. Of 2,500 random payments, 5 passed their amount before and none after, where no connector rounded. Behind one that did, 1 that had ended a cent over now used up its limit first, and ended `partial`.
- **Tried before:** Sending as a probe any packet that might bring too much. Some payments [probed for ever](exact-amount-probes-for-ever.md).
- **Not covered:** A connector whose unit is worth more than the receiver's cannot bring every amount. The payment can then pass its amount by up to that unit.
