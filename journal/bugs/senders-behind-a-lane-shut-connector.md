# Senders further up can still shut a connector to a whole lane

**Still open.**

- **Found by:** Review of the manual's caveats.
- **Shows as:** Honest payments that come by that lane get T05, though they caused none of its [unpaid packets](../../docs/reference/interledger.md#unpaid-packets).
- **Cause:** The last node cannot tell the senders behind a lane apart. An honest first node [limits its own accounts](five-accounts-shut-connector-for-a-lane.md), but a dishonest one, several nodes together, or over 600 accounts pass that.
- **Why it stays:** A share for each of a relay's peers [would shrink with every hop](free-packets-shut-connector-for-a-lane.md).
- **Test:** `peers/senders-behind-a-lane-shut-connector`, which is expected to fail. One node behind a relay does it with 21,000 packets.
