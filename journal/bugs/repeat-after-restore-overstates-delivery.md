# A repeat overstated what had arrived

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** 2,535.67 KES for 2,497.25, and no status.
- **Cause:** It counted no less than the minimum by today's quote, and so took the true status for false.
- **Fix:** A repeat takes the receiver's figures for what lost books sent, and its word that the payment was completed.
- **Test:** `restores/repeat-after-restore-overstates-delivery`. The random world has it too.
- **Cost:** None.
