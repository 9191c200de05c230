# An ILP client kept what a long pause of its node had lost

- **Found by:** Review of the fix of [client-keeps-what-a-long-outage-lost](client-keeps-what-a-long-outage-lost.md).
- **Showed as:** It fulfilled its own packet of 100 at another node while its node was paused for 20 s, and then had 200. The loss was drift on the honest lane.
- **Cause:** On waking the node rejected what had expired meanwhile, before it had heard the next hop.
- **Fix:** A client's packet that the node finds over half a second overdue stays reserved until the next hop answers, as after a restart. The client gets that answer.
- **Turned down:** The same for every packet that expires. A next hop could then fulfil as late as it liked, and a connector, whose own sender has gone by then, would pay without limit.
- **Test:** The script, and `asking::a_client_is_charged_however_long_its_node_was_paused`.
- **Cost:** A client can be charged after its packet's expiry for a pause, as it can for a restart. A swap keeps its price meanwhile.
- **Not covered:** [A cut](client-keeps-what-a-cut-lost.md).
