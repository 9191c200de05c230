# Five customers together shut a connector to all who came by the same lane

- **Found by:** Review of [the fix for one customer](free-packets-shut-connector-for-a-lane.md).
- **Showed as:** Five accounts of one node each sent 5,600 billionths, which their own receiver answered with R00, and went on sending. Another customer's payments through that connector failed with T05.
- **Cause:** The last node's allowance for unpaid packets is for a whole lane. The first node gave each account a quarter of it and a quarter of its refill, and did not limit either sum.
- **Fix:** The accounts share half of it: each may have half of what the others have left, and always 16. They are forgiven in turn, together more slowly than the last node refills.
- **Test:** The script, and `exits::many_customers_together_cannot_use_up_what_a_connector_lists_for_a_whole_lane`, which has 40.
- **Cost:** While others have used up the shared half, a client that sends to that node may have only 16 packets in flight.
- **Not covered:** Over 600 accounts, [a dishonest node further up](senders-behind-a-lane-shut-connector.md), or several nodes' customers behind one relay can still use up a lane's allowance. A restart forgets the counts.
