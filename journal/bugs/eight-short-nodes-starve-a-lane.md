# With eight nodes short at once, a lane waits about 10 s for money

**Still open.**

- **Found by:** Independent testing at scale.
- **Shows as:** A wait of 9 to 14 s, against 3.
- **Cause:** Two lanes wait over 3 s. Neither's account has any income. One is alone in its account, which has 54 left for a packet of 368, so no division can help it. The other had lent most of its credit to its only neighbour.
- **Tried:** Repaying lenders first, after which Jain's index is 0.98. Neither that nor [yielding floors](idle-floor-stalls-tiny-relay.md) ends the longest wait.
- **Test:** `scale/eight-short-nodes-starve-a-lane`, which is expected to fail.
