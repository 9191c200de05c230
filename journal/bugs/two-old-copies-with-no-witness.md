# A node with no account at a hub started on two old copies with no word of the loss

- **Found by:** independent testing of suspected bugs.
- **Showed as:** a balance of 100 in place of 400.
- **Cause:** the hub is the only witness outside the copies, and it kept no batch number for a key without an account.
- **Fix:** a hub keeps such numbers in memory, for the last 16,384 keys at least, and a node sends them whether or not it has an account. When a hub loses its name at the node, its last number is kept under its key, and the next name goes on from there.
- **Failed first:** numbers that were counted by name alone made [renamed-unused-hub-halts-node](renamed-unused-hub-halts-node.md).
- **Test:** `p7_a_hub_where_the_node_has_no_account_shows_that_it_went_back_under_any_name` in the tests of funding, and the script of this name.
- **Cost:** under 3 MiB at a hub, and a row of history for each hub that is removed. A start that its mirrors cannot vouch for waits up to 2 s for unused hubs too. A stranger still costs it no disk, so a hub that restarts or is flooded with keys forgets the number. Such a node has had no money at that hub.
- **What is left:** a loss that nothing outside the old copies heard of. [No rule can find that](../copies.md#what-no-rule-can-do).
