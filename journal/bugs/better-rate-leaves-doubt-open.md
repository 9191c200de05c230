# A total did not settle a packet that brought more than its quote

- **Found by:** The random world, in seed 2004580.
- **Showed as:** An invoice was paid, the answer was spoilt, and the receiver's total grew by exactly the amount. The payment stayed in doubt until an operator settled it. Nothing was paid twice.
- **Cause:** A total settles a doubt if it has grown by at least the packet's minimum, and by at most 5% more than its quote. An exact payment sizes its packets by a probe. Where that showed a rate over 5% better than the quote, the minimum was above the most, and no total could fit.
- **Fix:** The 5% counts from the higher of the quote and the minimum.
- **Test:** `a_total_settles_a_packet_that_had_to_bring_more_than_its_quote`. It also holds that 6% too much, another's money alone and an unchanged total settle nothing.
- **Cost:** None.
