# An exact amount crept behind a connector that counts in cents

- **Found by:** independent testing of clients and connectors
- **Showed as:** A bill of 4,168 KES ended `partial` after 30 s, with money to spare. Another payment probed downwards 177 times.
- **Cause:** The last packet changed only by what it had lacked, or had brought too much. The connector rounded that away, so each try brought the same.
- **Fix:** A packet that is short, and brings the same as a smaller one, grows by the whole width over which nothing changed. So the step doubles, and stays under the connector's unit. A smaller probe that brings the same surplus ends the probing, since that surplus is under one unit.
- **Test:** `connectors/bill-creeps-behind-cents-connector`, and its form `--downwards`, which took 119 packets and now takes 3.
- **Cost:** The last packet may carry up to one of the connector's units more than the least that would do.
