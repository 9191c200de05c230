# A file's failed row advised a new key

- **Found by:** independent testing of the clients
- **Showed as:** Following "Pay under a new key" with a new `--key` paid 1,000 for a file of 900.
- **Cause:** Rows showed the node's advice for single payments.
- **Fix:** A failed row names `--retry-failed`, and a partial one says to pay the rest apart from the file. The JSON output still has the payment as the node gives it.
- **Test:** `tests/bugs/business/failed-row-advises-a-new-key.py`
- **Cost:** None.
