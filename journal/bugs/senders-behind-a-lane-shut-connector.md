# Senders further up can still shut a connector to a whole lane

- **Found by:** Review of the manual's caveats.
- **Showed as:** Honest payments that come by that lane get T05, though they caused none of its [unpaid packets](../../docs/reference/interledger.md#unpaid-packets).
- **Cause:** The last node cannot tell the senders behind a lane apart. An honest first node [limits its own accounts](five-accounts-shut-connector-for-a-lane.md), but a dishonest one, several nodes together, or over 600 accounts pass that.
- **Why no rule mends it:** Each such packet may be owed, so it takes a row for good, and it costs its sender nothing. With a finite disk the last node must refuse some, and the attacker can give them the amounts and destinations of honest ones.
  Only the relay before it can tell them apart, by lane. But to that relay a dishonest neighbour looks like an honest relay that carries one, so it must give either less than it gets itself.
  That share [shrinks with every hop](free-packets-shut-connector-for-a-lane.md), and shuts the same honest senders one hop further up. It would take a price on unclear packets, or senders whose names cannot be made up.
- **Tried:** A relay counts each upstream lane's unclear packets as it counts its own accounts', so each may leave 5,000 at one last node. The script then held, and so did those for one and five customers.
  But with a second honest relay on the way, 6,000 packets used up the first relay's own 5,000 there, and all 20 of its customer's packets got T05. Without the change all 20 arrived.
  It makes the attack cheaper on every longer route, so it was dropped.
- **Fix:** A client's own Reject lists nothing, whatever its code. A stranger's receiver can make a working connector say R00, but cannot make it silent.
- **Test:** `peers/senders-behind-a-lane-shut-connector`. One node behind a relay does it with 21,000 packets.
