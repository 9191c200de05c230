# After `accept_loss`, a peer that was added again in a later run paid for nothing

- **Found by:** Independent testing of restores.
- **Showed as:** A node was put back to before it added a peer, which had paid it 900. It accepted the loss, restarted and added the peer again. It credited the next 900 and captured none of it, on a lane with a bound of 300.
- **Cause:** `earned` and `released` were [raised to the hub's counters](accept-loss-leaves-receipts-uncaptured.md) only during the accepting run. And if the hub was down at that start, the node took packets on credit that the lost books had used, and the raise later swallowed what they earned.
- **Fix:** They are raised, in any run, whenever the lane knows of no credit, as a new one does. An accepting start journals that no peer has any, until the hub reports the hold again. On sound books the raise changes nothing, since orders leave once their counters are durable.
- **Test:** `settlement/re-added-peer-never-captured-after-accept`, and the last two in `funding/tests/rollback.rs`.
- **Failed attempt:** To raise them always. A capture that is made with the node's key behind its back, as the simulator's thieves do, then took the credit from packets in flight, and the node stopped on an assertion.
- **Cost:** After `accept_loss`, a lane takes nothing in until its hub has answered once.
