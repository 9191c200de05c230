# A total that had fallen was still counted from

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** 30 arrived for a payment of 20.
- **Cause:** The sender kept its old total after a reply that contradicted it.
- **Fix:** A total that has changed after a refusal leaves the packet in doubt. One in the receiver's own Reject is checked too, and if it is off, no later one counts.
- **Test:** `outside/restarted-receiver-is-paid-twice`.
- **Cost:** More payments wait for the operator. See [Doubt](../doubt.md).
