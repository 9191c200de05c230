# A replay that was not marked `resent` wiped out a bundle's doubt

- **Found by:** independent testing of the fix to `crashes-add-up-past-the-bound`.
- **Showed as:** A neighbour with a bound of 20 took 60 over six crashes, and its lane showed no loss.
- **Cause:** Any bundle with a listed id took its doubt over. The next hop answers an unmarked copy of a fulfilled bundle with F00, and a Reject clears the doubt.
- **Fix:** Only a bundle that leaves marked `resent` is a repeat. Any other leaves the first copy in doubt.
- **Test:** The script.
- **Cost:** None.
