# A payment that met a nearly full connector went on in specks

- **Found by:** independent testing of the connectors.
- **Showed as:** A payment of 200 began when the connector had room for 0.03. The room came back a second later, but the payment ended `partial` after 4,156 packets.
- **Cause:** The last node's F08 named the lesser of the largest packet and the room of the moment, and a sender keeps that limit for good.
- **Fix:** F08 names the room only for a packet of a probe's size, 1,000 or more. For a smaller one it names the account's `largest_packet`.
- **Test:** `tests/bugs/connectors/full-connector-shrinks-packets.py`.
- **Cost:** A sender that meets a nearly full connector with a packet of 1,000 or more still learns the small limit.
