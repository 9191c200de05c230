# A dropped bundle stayed reserved while its link was up

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** A payment was still `abandoned` 45 s after its deadline.
- **Cause:** Flights were asked about only once on each connection.
- **Fix:** Overdue ones are named again every 15 s, in pages that 7ee4699c answers too.
- **Test:** `flights/swallowed-flight-waits-for-new-connection`, and the random world, which no longer resets links to end such a wait.
- **Cost:** Nine bytes or so for each overdue flight, every 15 s.
