# A node's disk and one mirror that went back while the other was down started with no word of the loss

- **Found by:** independent testing of suspected bugs.
- **Showed as:** a balance of 100 in place of 400.
- **Cause:** the three copies look like a crash at that earlier time.
- **Fix:** the hub is the witness, as in [snapshot-pays-again](snapshot-pays-again.md). A node that did not start from two witnesses also waits up to 2 s for its hubs before its API serves.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** such a start is 2 s later while a hub is down. No rule helps a node that has no account at any hub, since a hub stores nothing for strangers.
