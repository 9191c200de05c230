# A node's outages could cost its ILP clients more than one sender's limits

- **Found by:** Review of the fix of [client-robbed-at-each-pause](client-robbed-at-each-pause.md).
- **Showed as:** Over seven pauses, clients took more than a lane's bound, or a local account's balance, and were not paid. Each packet was listed as unpaid.
- **Cause:** The limit was for each pair of a lane and a client. The node's own accounts had none by value.
- **Fix:** What outages leave unpaid counts against its sender, over all clients: against a lane's bound, or what an account may spend. A client that has some of it may have seven eighths of what the others have left of the bound.
- **Test:** The script in both forms, and `what_a_sender_costs_all_clients_in_outages_stays_within_its_limit` in `exits`. The test after it shows that one client does not shut out another.
- **Cost:** An honest account that outages have left with such packets can send that much less to the node's clients, until the operator pays or dismisses them. Its other traffic is not held up.
  A sender with several clients of its own at a node can narrow the lane for the rest to an eighth with each, given three outages for the first and one for each other.
