# An approved write-off waited again at each repeat

- **Found by:** Independent testing of the core.
- **Showed as:** Under a policy, each repeat of `payment KEY --abandon --write-off` exited with 7 and opened a new approval, though the payment had ended. So did `--charge` and `--accept`.
- **Cause:** These always took two people, even where they could only show the payment.
- **Fix:** One is enough once the payment has ended, or for `--accept` once that minimum is in force or the money is back.
- **Test:** `requests/approved-write-off-waits-again` and `requests/approved-accept-waits-again`.
- **Cost:** Such a request goes `stale` if its payment ends while it waits. Before, its approval did nothing.
