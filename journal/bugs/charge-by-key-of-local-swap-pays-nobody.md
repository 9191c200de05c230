# A charge by key of a listed local swap paid nobody

- **Found by:** Independent testing of the fixes for lost payments to the same node.
- **Showed as:** `payment KEY --abandon --charge` took all 100 of a listed swap from its payer, and the shop at the same node kept 29.65.
- **Cause:** That command made a listed payment again only if it went to one of the node's own pointers. One to an address was charged as if its receiver were elsewhere.
- **Fix:** It makes every listed payment to the node itself again, as a line without figures does.
- **Test:** `restores/charge-by-key-of-local-swap-pays-nobody`.
- **Cost:** None.
