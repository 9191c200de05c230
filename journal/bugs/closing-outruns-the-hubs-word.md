# Closing a lane freed a packet that had been captured

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** The client kept its 100, and the node bore the loss.
- **Cause:** A hub tells a payer of a capture up to 5 s late, and the flights were judged at once.
- **Fix:** The node subscribes again, and waits for that answer. With a retired hub, all of the flights stay reserved.
- **Test:** `flights/closing-outruns-the-hubs-word`.
- **Cost:** One report of all holds for each such closing.
