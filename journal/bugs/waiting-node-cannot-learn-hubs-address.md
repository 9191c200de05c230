# A node that waited for its hub could not be told the hub's new address

- **Found by:** independent testing of the wait for a hub's word, which made it.
- **Showed as:** After its machine restarted, an edit of the address and a reload were neither applied nor refused.
- **Cause:** A reload waited until the node served requests, and the node waited for the hub.
- **Fix:** A reload goes to the engine as soon as that has started.
- **Test:** The script in `tests/bugs`.
- **Cost:** None. Commands such as `tallow join` are still refused during that wait.
