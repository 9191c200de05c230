# An outside receiver was paid twice when the first and last node crashed together

- **Found by:** independent testing of the connectors.
- **Showed as:** It got 99.99 of a payment of 50.
- **Cause:** The last node knew a repeat only by `resent`, which the relay between them cleared.
- **Fix:** [A record of each delivery](../delivery-records.md) keeps a packet from being given again.
- **Test:** `outside::doubt::a_connector_is_paid_once_whichever_nodes_are_down_for_however_long`.
- **Cost:** One more commit for each packet with money.
