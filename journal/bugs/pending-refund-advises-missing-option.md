# A pending refund advised an option that its command lacks

- **Found by:** independent testing of the clients
- **Showed as:** `tallow refund` said to run it again with `--key`, which exits with 2.
- **Cause:** The advice was written for `tallow pay`.
- **Fix:** Only `tallow pay` names the option.
- **Test:** `tests/bugs/business/pending-refund-advises-missing-option.py`
- **Cost:** None.
