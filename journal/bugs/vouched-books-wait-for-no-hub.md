# After the guide's step for a reboot in a hub's outage, a node with whole books took nothing in

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A node rebooted with its mirrors while its hub was down, and started with `accept_loss` as the guide said. It sent, but payments to it and over it got T04 until the hub answered. The second release carried them.
- **Cause:** One setting stood for two statements: that books are lost, and that none are. For the first, a start [must count no inward credit](re-added-peer-never-captured-after-accept.md) until the hub has shown it,
  and the node [cannot tell the two apart](reboot-in-hub-outage-stops-node.md) by itself.
- **Fix:** The second has a word of its own, which the log and the guide now give: the file `data/not-restored`. It ends the wait and changes nothing else. The start deletes it, so it cannot be left on, and a hub still halts books that turn out to be old.
- **Test:** `journal/vouched-books-wait-for-no-hub`, and `books_that_their_operator_vouches_for_await_no_hub_and_keep_their_credit`.
- **Cost:** None. `accept_loss` itself [still waits for the hub](accept-loss-in-hub-outage-stops-receipts.md) before it takes anything in.
