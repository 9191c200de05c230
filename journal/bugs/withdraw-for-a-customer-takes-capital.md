# `withdraw --account` took the operator's money

- **Found by:** Independent testing of remittances.
- **Showed as:** It said "Paid", and left the customer's balance as it was.
- **Cause:** Every command for a node accepted `--account`, and many ignored it.
- **Fix:** A command refuses it unless it is listed as using it. `withdraw` refuses `TALLOW_ACCOUNT` too. `policy reset` refuses `--token`, and a plain quote refuses `--key`. `token reset` still takes a `--token` that it does not need: refusing it broke a script that gives its token to every command.
- **Test:** `tests/bugs/requests/withdraw-for-a-customer-takes-capital.py` shows it. So does `an_option_that_would_be_ignored_is_refused`.
- **Cost:** A script that gave `--account` to every command must use the variable.
