# With two standbys, peers forgot the third instance while the second served

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A hub's instance 2 took over, and then its instance 3. A node that had known all three said that the hub was down.
- **Cause:** `init-standby` cannot add the new address to an earlier standby's config, and that one's greeting replaced the list that its peers had learnt.
- **Fix:** A greeting replaces only the instances that it lists. `init-standby` and the guide say what to put in the other configs.
- **Test:** `operations/second-standby-is-forgotten`.
- **Cost:** A peer goes on dialling an instance that was taken off the end of the list, until it restarts.
- **Left:** A peer that never met instance 1 or 3, and the commands on instance 2's machine, know only what their configs say.
