# A lost remittance that became a review never got a last status

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A remittance that its receiver's restore had lost stayed `waiting` or `taken` at its sender if it became a review, or was taken and not credited.
- **Cause:** [The earlier fix](lost-remittance-waits-for-ever.md) signed `credited` only before the review opened, and a decision on that review signed nothing. One that was taken got no review.
- **Fix:** One that was taken becomes a review too. The receiver answers a reminder by the operator's decision: `returned` once all of it goes to its sender, and `credited` once it has gone to an address of the node's own. It signs nothing while the review is held. A sender that holds `taken` takes no money back without that word, so it reminds when the return begins.
- **Test:** `restores/reviewed-lost-remittance-waits-for-ever`, also with `--returned` and `--taken`, and `restores/lost-remittance-ends-as-its-review`.
- **Cost:** One more note for each try to return one that was taken.
- **Limits:** The sender must cancel or refresh. One that was paid out in cash reads as `credited`. One that the operator sends to an address at a third node, without a credit, keeps its status.
