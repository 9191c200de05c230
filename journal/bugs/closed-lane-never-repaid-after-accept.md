# The lost top-ups of a closed lane were never made again

- **Found by:** independent testing of the fix that lets nodes rejoin a hub.
- **Showed as:** The payer owed 2,000 beside 9,000 of free money.
- **Cause:** Only a lane's target called for a top-up, and a closed lane has none.
- **Fix:** A debt calls for one too.
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** None.
