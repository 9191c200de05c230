# A STREAM receipt whose lost part was credited never closed

- **Found by:** Independent testing of [the fix](credited-stream-packet-arrives-again.md) that brought it.
- **Showed as:** After the credit and its payer's close, the receipt still read as open.
- **Cause:** The receiver inferred its end from the credit, and nothing wrote it.
- **Fix:** The credit closes it.
- **Test:** `restores/credited-stream-receipt-never-closes`.
- **Cost:** If that credit is reversed, the right sum is credited without `--lost`.
