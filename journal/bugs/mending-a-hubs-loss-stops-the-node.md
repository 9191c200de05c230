# Mending a hub's loss stopped the node while its store was down

- **Found by:** Reading the code of [retention](../retention.md), before any release had it.
- **Cause:** The node read old transfers and deposits in six places that have no caller to refuse. For transfers of the first two releases it read its whole history.
- **Fix:** Transfers, screened deposits and the first two releases' deposits stay on the disk. A statement's withdrawals are sent for first, and so is each stretch of that search.
- **Not chosen:** Sending for transfers too. One that is sent again is read at each answer of the hub, so five more places would have had to wait. The price is about 200 bytes a transfer.
- **Test:** `journal/mending-a-hubs-loss-stops-the-node`.
