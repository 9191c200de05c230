# A lane's loss turned back into equity after each payment

- **Found by:** independent testing of others' suspicions.
- **Showed as:** 400 was withdrawn in the 2 s before the peer captured.
- **Cause:** The loss was the difference of the moment, which uncaptured earnings cancel.
- **Fix:** The lane journals the highest loss seen, until it is written off.
- **Test:** `funding/tests/own_money.rs`, and the script.
- **Cost:** A field in the stored counters.
