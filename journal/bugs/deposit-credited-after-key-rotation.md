# After the operator's key was rotated, a held deposit was called credited

- **Found by:** independent testing of settlement.
- **Showed as:** `ledger deposit` said `credited` while the money was held, and `unread` of deposits that were credited.
- **Cause:** A node reported only on the lines of the operator's key as it was when the node connected.
- **Fix:** It reports after any traced transfer, and fills the room in its report with other senders' lines.
- **Test:** The script.
- **Cost:** More reports. With over 1,024 deposits held or on their way back, another key's may still be left out.
