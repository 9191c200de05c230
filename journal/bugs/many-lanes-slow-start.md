# A node at its limit of peers and lanes took 77 s to start

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** All of it was CPU.
- **Cause:** Setting one lane's limits went through every lane, to add up the caps.
- **Fix:** That sum is gone, since what a peer may have in flight no longer follows from it. 40,960 lanes start in about a second.
- **Test:** The script in `tests/bugs`.
- **Cost:** None.
