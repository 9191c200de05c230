# A firm quote was refused for good while its receiver had just restarted

- **Found by:** Whole remittances under a rolling restart, in the simulator.
- **Showed as:** 422, "the receiver has not said to how many decimals its hub keeps the asset". The same answer came while no route to the receiver could be used.
- **Cause:** A node knew its hub's decimals only from the hub, so it forgot them at each start. The sender asked three times with no pause, and took the silence for final.
- **Fix:** A node keeps each hub's decimals in a row of its own, written when they change. A firm quote that gets no decimals, or for whose receiver no route can be used just now, gets `busy`.
- **Not chosen:** `busy` alone ends the refusals, but a receiver that restarts while its hub is down could then take payments and no firm quote. Announcing the decimals would cost every node's table a field that only a few read.
- **Test:** `remittances/restarted-receiver-refuses-firm-quote`.
- **Cost:** While some node has yet to be heard from, a firm quote to a node that does not exist gets `busy`, as a payment to it waits.
