# A lost payout of the node's own money was given up if the deposit behind it was lost too

- **Found by:** Independent testing of restores, with a random model of the guide's steps.
- **Showed as:** A hub lost a node's deposit of 500, and a payout of 400 from it whose payee was down. The payout stayed `paid`, the payee never had it, and the payer listed the 400 as too much at the hub.
- **Cause:** The payout was queued again as soon as the node rejoined, before anyone could repeat the deposit. It was then ended like any withdrawal that the equity no longer covers.
- **Fix:** A payout that is sent again was confirmed, so it waits for the equity. Later withdrawals get only what it leaves.
- **Test:** `settlement/lost-capital-payout-is-given-up`, and `funding/tests/lost_lines.rs`.
- **Cost:** It waits for as long as the node lacks the equity, since customers' backing comes first.
