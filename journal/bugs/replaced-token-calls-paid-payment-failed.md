# With a replaced token, commands said that no money had moved

- **Found by:** independent testing of the clients
- **Showed as:** `tallow payment KEY` and a repeated `tallow refund` exited with 3 for payments that had completed.
- **Cause:** Only `--key` and `--file` marked a command as a possible repeat.
- **Fix:** So does an argument that names a payment, a receipt, a deposit, a review or an unpaid packet. Those exit with 4.
- **Test:** `tests/bugs/business/replaced-token-calls-paid-payment-failed.py`
- **Cost:** None.
