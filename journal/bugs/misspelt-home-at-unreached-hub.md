# A misspelt home method is believed at a hub that the node has never reached

**Still open.**

- **Found by:** Review of [the fix for outages](misspelt-home-while-hub-is-down.md).
- **Shows as:** A new node whose hub is down opens an account in `UDS@york`, and credits it.
- **Cause:** `check_holdable` believes a home method at a hub that the node has never dealt with, so that a new node takes credits before its first connection.
- **Next:** Dropping that clause would end it, and has not been tried. Whatever credits right after a first start must then wait out `busy`.
- **Way round:** Credit only once the hub has been reached.
- **Test:** `settlement/misspelt-home-at-unreached-hub`.
