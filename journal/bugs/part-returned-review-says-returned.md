# A review said `returned` while a written-off piece had not gone back

- **Found by:** Independent testing of recent fixes.
- **Showed as:** 428.57 of a return of 3,000 was written off, and the next try sent the rest. The review ended, with 428.57 in `_node`. A repeat gave the abandoned try, not the one that had arrived.
- **Cause:** Since [that fix](written-off-piece-strands-rest-of-refund.md) a try can be for less than is left, but any try that completed still ended the review.
- **Fix:** The review ends when its tries together have sent its amount. A repeat with nothing more to send gives the last try if that completed. `tallow review return` then exits with 5, and says why.
- **Test:** `business/part-returned-review-says-returned`.
- **Cost:** As when all of it is written off, the review stays `returning` until that part goes to another address.
