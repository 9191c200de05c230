# A relay's larger copy takes a packet's reimbursement, and the packet stays listed

- **Found by:** Independent testing of recent fixes, by reading. It was then shown on real processes.
- **Showed as:** A relay took the mark off a packet of 40, which the connector delivered, and whose answer was lost. The relay added a copy of 40.01, either marked and rejected, or unmarked and lost. The connector was reimbursed 40, and the packet of 40 stayed listed. An operator who pays it pays twice, from the node's own money.
- **Cause:** Nothing authenticates the mark or the amount, so the last node cannot tell which copy was the sender's. `find_debt` takes the largest, [so that a crumb cannot take its place](relay-unmarks-packet-voids-reimbursement.md).
- **Not taken:** No fix was built. To prefer a listed copy to a rejected one lets a lost crumb take the reimbursement of a packet that arrived in spite of its Reject, and leaves the case of two lost copies. To strike off every copy needs a stored list of them, and drops the debt for a second copy that the connector did carry.
- **Fix:** Unmarked copies share one row, which holds their sum. A marked packet is refused while any unmarked copy is in flight or listed.
- **Test:** `peers/larger-copy-takes-reimbursement`, also with `--lost`.
