# A total that had grown by the packet was said not to show it

- **Found by:** Independent testing of the fixes to outside payments and flights.
- **Showed as:** Without `sole_payer`, a packet that arrived got the same words as one that did not. An operator who wrote it off bore the 20.
- **Cause:** The rule for doubts gave one message to every total that settles nothing.
- **Fix:** The message says whether the total is unchanged, has grown and by how much, or no longer adds up.
- **Test:** `outside/grown-total-is-said-not-to-show-packet`.
- **Cost:** None.
