# A node with no account at a hub started on two old copies with no word of the loss

**Still open.**

- **Found by:** independent testing of suspected bugs.
- **Showed as:** a balance of 100 in place of 400.
- **Cause:** the hub is the only witness outside the copies, and it kept no batch number for a key without an account.
- **Tried:** a hub keeps such numbers in memory, for the last 16,384 keys at least, and a node sent them whether or not it had an account. That made [renamed-unused-hub-halts-node](renamed-unused-hub-halts-node.md), which was worse, so the node's part is undone. It needs batch numbers that are counted by the hub's key, and not by its name.
- **Test:** the script of this name.
- **Cost:** under 3 MiB at a hub. A stranger still costs it no disk, so a hub that restarts or is flooded with keys forgets the number. Such a node has had no money at that hub.
- **What is left:** a loss that nothing outside the old copies heard of. [No rule can find that](../copies.md#what-no-rule-can-do).
