# The checker misjudges a payment whose packet a hostile hop has denied

Open in part. A hop that spends twice passes a packet on, and then says that it did not arrive. The sender sends that money again, and an outside receiver has more than its payer is told, at that hop's cost.

- **Found by:** `tests/checker run --seed 5 --rate 40 --seconds 50 --gap 0.7`. A seed does not fix the timing.
- **Showed as:** "the last answers took over 120 s", with outside payments `abandoned` for good.
- **Cause:** The receiver's total no longer added up, so it could settle no later doubt. The node left that to the operator, as [the manual](../../docs/reference/interledger.md#when-an-answer-is-lost) says. The checker assumed that every doubt clears by itself.
- **Fix:** The checker writes such a doubt off, if the payment's log names the hostile node's denial.
- **Left:** The log does not always name it. An attempt from before the sender's restart has no route, and a long log drops entries. In one run two receivers had one packet more than their payers were told, and the checker failed. Both senders had restarted while the hostile node spent twice, so that is the likely cause, but it is not proven. The checker needs its own record of what that node passed on.
