# A failed withdrawal brought back a position that another had taken out

**Open.**

- **Found by:** Independent testing of [the fix for failed withdrawals](failed-withdrawal-reopens-position-limit.md).
- **Shows as:** A maker that was long 900 USD withdrew 900 twice, and the hub failed the first. It was long 900 again, and refused a swap.
- **Cause:** The return undid the first withdrawal's work. The second had found no position, and counted for nothing.
- **Tried:** What has left since, and found nothing to do, takes that work over, and a new stored field records how much. The script held, and no random world broke a promise. But the worlds then repeated 6 whole windows after a restore, and their test needs 8. That has not been traced.
- **Why the earlier fix stays:** Without it a maker passes its limit. With it, a maker only refuses swaps until its operator clears the position.
- **Test:** `flights/replaced-withdrawal-revives-position`, which is expected to fail.
