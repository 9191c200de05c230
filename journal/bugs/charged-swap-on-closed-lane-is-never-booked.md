# A swap that was charged after its lane had closed was in no position

- **Found by:** Independent testing of the fixes to outside payments and flights.
- **Showed as:** A maker sold 900.10 EUR, and showed 1.00 short.
- **Cause:** A closing booked a fill only if the peer had taken all of it. A hub shows whole cents, so it was nearly always a part of a cent short.
- **Fix:** The closing books as much of the fill as the account answers for.
- **Test:** `flights/charged-swap-on-closed-lane-is-never-booked`.
- **Cost:** The position follows what the hub showed at the closing. It does not move if the operator later charges more than that, or writes it off.
