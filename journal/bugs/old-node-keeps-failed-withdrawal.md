# A node of 0873548 kept a failed withdrawal

- **Found by:** Independent testing of hubs.
- **Showed as:** A withdrawal of 300 that a hub fails while its node is still on 0873548 stays `paid` after the upgrade, and the customer's 300 become the node's equity.
- **Cause:** That release books any deposit from outside as capital, and an upgraded node did not read its lines again. A hub cannot tell that release from 7ee4699c, so it cannot hold the failure back.
- **Fix:** The node searches the lines from before its upgrade once, and opens a review of each such withdrawal, whose return gives it back. At first it did that unasked, which [could pay it twice](upgrade-repays-refunded-withdrawal.md).
- **Test:** `old-node-keeps-failed-withdrawal.py` and `old-failed-withdrawal-is-credited-once.py` in `tests/bugs/hubs`.
- **Cost:** One reading of the statement, at 5,000 lines a second. Nothing waits for it.
