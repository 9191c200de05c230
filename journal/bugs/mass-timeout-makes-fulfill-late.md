# A customer stalled a node with payments that timed out together, and was paid without being charged

- **Found by:** independent testing of recent fixes.
- **Showed as:** Three accounts placed 180,000 small payments to a node that was down, timed to end together. The node stood still for 2 s, so the Fulfills of the customer's own packets left too late. 400 paid in became 470 to 670. 4724764 has it too.
- **Cause:** One round advanced every payment that was due, and answered every caller whose wait was over.
- **Fix:** A round takes at most 1,024 of each, as it does with [flights](empty-packets-make-fulfill-late.md). The rest stay due.
- **Test:** `bursts::payments_and_waits_time_out_over_many_rounds` and `peers/mass-timeout-makes-fulfill-late`.
- **Cost:** Another payment's retry waits for a burst that fell due before it.
