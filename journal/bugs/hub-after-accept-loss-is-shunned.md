# Nodes never trusted a hub that had accepted a loss

- **Found by:** work on the journal's copies.
- **Showed as:** The hub came back, and every node that had lost anything counted it as down for good.
- **Cause:** A node could not tell an accepted loss from a restore by mistake, nor where the two statements part.
- **Fix:** The hub tells it both. The node reads on from the last line that they share, takes the hub's holds, funds and captures again, and logs what is missing.
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** A statement line is stored in version 3, a few bytes longer. A hold's counters fall, this once. Lost deposits and payouts are not made again: the hub's operator makes the logged sums good.
