# A dropped Fulfill cleared the blame, so losses added up past the bound

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** Over three crashes a neighbour with a bound of 20 cost a relay 14.85, with 10 more in its hold, or 30.00 if it lied about amounts. Its lane showed no loss.
- **Cause:** The next hop dropped kept Fulfills of dust to make room. It then forwarded their repeats, whose Rejects cleared the first copies.
- **Fix:** [Flights](../flights.md). No Fulfill with money is dropped before its payer lets it go, and nothing is forwarded twice.
- **Test:** `peers/dropped-fulfill-clears-blame`.
