# One customer shut a connector to all who came by the same lane

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** Its own receiver answered R00 to 20,000 billionths, which cost it nothing. Other customers' payments then failed with T05.
- **Cause:** The last node's allowance for unpaid packets is for a whole lane, and nothing limited one account's part of it.
- **Fix:** The first node, which can tell its accounts apart, gives each a quarter of that allowance for each last node.
- **Turned down:** An allowance of its own for dust, since a rejected packet of any size costs nothing. The same quarter for a relay's peers, since it would shrink with every hop.
- **Test:** The script, and `exits::one_customer_cannot_use_up_what_a_connector_lists_for_a_whole_lane`.
- **Cost:** An account is slowed after 5,000 unclear answers from one node, in place of 20,000. [Five accounts together](five-accounts-shut-connector-for-a-lane.md) could still use up a lane's allowance, and a dishonest node further up can.
