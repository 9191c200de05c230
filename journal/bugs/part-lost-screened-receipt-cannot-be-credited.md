# A part-lost receipt of a screened account could not be credited

- **Found by:** Independent testing of the core.
- **Showed as:** The backup had 47 of a payment of 200, as a review. The credit was refused before that review's release and after it.
- **Cause:** Any review under the id counted as the whole receipt.
- **Fix:** Once the review is released, the rest is credited as for any account. Until then the refusal says to release it.
- **Test:** `restores/part-lost-screened-receipt-cannot-be-credited`.
- **Cost:** None. A receipt whose review was returned still takes no credit with `--lost`.
