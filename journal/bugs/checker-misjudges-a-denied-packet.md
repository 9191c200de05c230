# The checker misjudges a payment whose packet a hostile hop has denied

A hop that spends twice passes a packet on, and then says that it did not arrive. The sender sends that money again, and an outside receiver has more than its payer is told, at that hop's cost.

- **Found by:** `tests/checker run --seed 5 --rate 40 --seconds 50 --gap 0.7`. A seed does not fix the timing.
- **Showed as:** "the last answers took over 120 s", with outside payments `abandoned` for good.
- **Cause:** The receiver's total no longer added up, so it could settle no later doubt. The node left that to the operator, as [the manual](../../docs/reference/interledger.md#when-an-answer-is-lost) says. The checker assumed that every doubt clears by itself.
- **Fix:** The checker writes such a doubt off, if the payment's log names the hostile node's denial.
- **Second fix:** The log does not always name the denial: an attempt from before the sender's restart has no route, and a long log drops entries. In one run two receivers had one packet more than their payers were told. Both payments were on their way while the hostile node ran on old books, by the checker's own record of its faults, and the checker now goes by that too.
- **Narrowed:** That excused a third of one run's payments. It now applies only where the log has a denial with no name, is full, or was thinned by the sender's restart: 6 to 8% of a run in which a node spends twice. Of 13 runs, both that had that act had such a surplus, and none of the other 11 did.
- **Undone:** The checker had been right. [The node now asks the receiver](denied-packet-arrives-twice.md), and all these excuses are gone.
