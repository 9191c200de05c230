# A connector was never paid if the payer's node was down when its answer broke

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** The payment was complete, and the connector had nothing.
- **Cause:** The sender offered the money only when it was sure that nobody had been paid.
- **Fix:** [A record of each delivery](../delivery-records.md) makes an offer safe, so it is always made.
- **Test:** `outside::doubt::a_connector_is_paid_once_whichever_nodes_are_down_for_however_long`.
- **Cost:** None.
