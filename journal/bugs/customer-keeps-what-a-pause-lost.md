# A customer kept payments that a pause of its node outlasted

- **Found by:** Independent testing with a dishonest peer.
- **Showed as:** A customer with 400 paid its own ILP account at the next node as an outside receiver, fulfilled while its node was paused for 20 s, and then gave its total as 0. The payments ended `failed`, and it had 800.
- **Cause:** Only an ILP client's packet became a question after a pause. A payment's expired, the next hop's Fulfill was dropped as late, and the receiver's word decided.
- **Fix:** Any customer's packet with money stays in flight until the next hop answers. A payment shows as `abandoned` once that is overdue, and the operator's charge or write-off ends the question.
- **Test:** `peers/customer-keeps-what-a-pause-lost`.
- **Cost:** If the next hop is gone too, the payment waits for it or for the operator, where it used to ask the receiver by another route.
- **Was left:** A payment to a Tallow address still takes the word of the receiver's node after such a pause. A changed node in league with the customer could deny it, within the bound of the first lane. That was read, and not shown.
- **Ended by:** [Flights](../flights.md). It was [shown](crowded-repeat-pays-customer-twice.md) first.
