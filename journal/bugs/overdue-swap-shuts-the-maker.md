# One overdue swap shut a maker

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** A maker with a position of 2 refused 100, on a limit of 1,000.
- **Cause:** A relayed swap kept its room until the next hop answered, though its source had been told R00 and would never pay.
- **Fix:** It gives that room up at R00. A late Fulfill is the lane's loss, and no trade.
- **Test:** `flights/overdue-swap-shuts-the-maker`.
- **Cost:** None.
