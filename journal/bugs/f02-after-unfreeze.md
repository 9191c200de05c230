# A payment just after another node's unfreeze failed for good

- **Found by:** Independent testing of the operator's commands.
- **Showed as:** F02 at once, though the same payment arrived a moment later.
- **Cause:** A freeze takes the lane out of one end's announcement, and a lane that only one end announces counted as none.
- **Fix:** While there is such a lane, a known node that no path reaches is not unknown for good. Nor is a method in which only its peer announces a lane with it.
- **Test:** `a_payment_just_after_an_unfreeze_arrives`.
- **Cost:** In a mesh with such a lane, a payment to a known node that no path reaches waits for its timeout and ends with T01.
