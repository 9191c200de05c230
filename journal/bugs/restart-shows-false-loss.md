# A node that restarted with a bundle out showed it as a loss, and let it be written off

- **Found by:** independent testing of clients' records under random faults.
- **Showed as:** A loss of 400 was shown and written off. The bundle was then sent again and counted too, so `owed` stayed 400 above the peer's `earned`.
- **Cause:** `loss` allows for what is in flight, and after a start nothing is until it has been sent again.
- **Fix:** For 15 s after a start, a lane shows, and a write-off takes, no more loss than the journal had.
- **Test:** The script.
- **Cost:** A real loss at a crash shows up to 15 s later. If the peer stays away for longer than that, a payment's bundle that it has captured for still looks like a loss.
