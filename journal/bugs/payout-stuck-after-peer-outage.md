# A payout ordered while a peer was down was never paid

- **Found by:** independent testing of settlement.
- **Showed as:** Still pending 80 s after the peer came back with the money.
- **Cause:** The hold counted as stranded, so nothing was lacking, and no timer or event planned again.
- **Fix:** The account plans again while any payout waits, and a peer is asked for what it withholds until it releases. Random stars then found that a lane which the hub had refused was never tried again in a short account; it now is.
- **Test:** `funding/tests/endings.rs`, `lab/tests/engine/endings.rs`, and the script.
- **Cost:** A node with a waiting payout wakes every 600 ms.
