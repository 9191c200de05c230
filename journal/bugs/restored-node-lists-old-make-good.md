# A node that went back listed an old make-good movement as a new loss of the hub's

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A hub lost a withdrawal of 300, and made it good. The node was put back to before that, accepted its loss, and listed 300, which the hub's operator paid in.
- **Cause:** Since 7136cd99 all of a marked movement went to the sum, even in books that had never counted the loss.
- **Fix:** On a line that the lost books may have read, a marked movement lowers the sum by no more than is listed.
- **Test:** `settlement/restored-node-lists-old-make-good`.
- **Cost:** None.
