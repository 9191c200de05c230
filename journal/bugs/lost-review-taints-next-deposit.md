# A held deposit that the hub lost was mistaken for the next one

- **Found by:** independent testing of the fix that lets nodes rejoin a hub. That fix made it.
- **Showed as:** `ledger deposit` called a credited deposit held, and then returned.
- **Cause:** The node's report and its refund named the lost line by a number that was now another's.
- **Fix:** The node keeps how many lines outlived the loss. An older line beyond those is in no report, and its refund names no line.
- **Test:** The script.
- **Cost:** After a second accepted loss, a deposit that was held between the two is no longer reported as held.
