# A maker that restarted while its hub was down refused every swap

- **Found by:** independent testing of payments.
- **Showed as:** T04 though it had money and credit.
- **Cause:** The hub balance was not journalled.
- **Fix:** It follows from the journalled sum of the statement and the holds.
- **Test:** `funding/tests/own_money.rs`, and the script.
- **Cost:** None.
