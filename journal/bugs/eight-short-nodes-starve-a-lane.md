# With eight nodes short at once, a lane waits over 10 s for money

**Still open.**

- **Found by:** Independent testing at scale.
- **Shows as:** A wait of 11 to 14 s, against 3. With operators' own sizing, Jain's index is 0.60.
- **Cause:** Two lanes wait over 3 s. Neither's account has any income. One is alone in its account, which has 54 left for a packet of 368, so no division can help it. The other had lent most of its credit to its only neighbour. The low index may be the measure's fault: it counts demand up to the hold limit, where lanes sit at their share of the capital.
- **Tried:** Repaying lenders first, after which the index with eight nodes is 0.98. It changes neither the longest wait nor the index with operators' sizing.
- **Test:** `scale/eight-short-nodes-starve-a-lane`, which is expected to fail.
