# A key that was used again after a hub's accepted loss stranded a review

- **Found by:** Independent testing of the fixes to hubs.
- **Showed as:** Two reviews had one id, and the first could not be released.
- **Cause:** A deposit of another sum was written under the name of the lost one.
- **Fix:** A deposit whose name is taken is booked under its line.
- **Test:** `tests/bugs/settlement/reused-key-after-accept-strands-review.py`.
- **Cost:** Such a deposit is not recognised if it is lost and repeated in its turn.
