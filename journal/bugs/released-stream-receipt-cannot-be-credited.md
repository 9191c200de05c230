# A screened STREAM receipt could not be credited after its release

- **Found by:** Independent testing of [the fix for screened accounts](part-lost-screened-receipt-cannot-be-credited.md).
- **Showed as:** The backup had 30 of 50 as a review. After the release that the guide asks for, the credit was refused.
- **Cause:** The release closes the receipt, and the credit took that for its sender's close.
- **Fix:** A released receipt of an outside sender counts as a part.
- **Test:** `restores/released-stream-receipt-cannot-be-credited`.
- **Cost:** None.
