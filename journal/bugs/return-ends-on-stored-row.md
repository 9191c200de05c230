# The end of a return read a row that had moved to the store

- **Found by:** The random world's check that a node sends for each such row first.
- **Showed as:** Only that check. With the store down, the read would have stopped the node.
- **Cause:** A return fetched its receipt when a try began. If the receipt left the disk during the try, its end read it all the same. So did the answer to a refresh of a remittance's status, and a new try's search for a free key.
- **Fix:** Such a payment ends only once its rows are at hand, and the other two try again. A first form of the fix waited without recording what had been sent, which the replay caught.
- **Test:** That check. No fixed seed keeps showing it.
- **Cost:** The return stays pending while the store is down.
