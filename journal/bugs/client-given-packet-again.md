# A client was given again a packet that it had taken

- **Found by:** independent testing of the connectors.
- **Showed as:** Its answer broke while a relay restarted. It took the packet twice and was paid once.
- **Cause:** The node's own T00 was treated as the client's Reject, and forgotten.
- **Fix:** [A record of each delivery](../delivery-records.md) stays unless the client clearly rejects.
- **Test:** `packets::a_packet_whose_answer_broke_is_not_given_again_when_a_relay_restarts`.
- **Cost:** One more commit for each packet with money.
