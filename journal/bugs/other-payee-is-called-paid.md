# Another payee was called paid

- **Found by:** Independent testing of the fixes to requests.
- **Showed as:** `tallow pay` exited with 0 for Nguyễn Văn Hưng under a key that had paid Nguyễn Văn Hùng.
- **Cause:** A fix had given this comparison the lenient match of the payee check, which drops marks and the order of words. It also dropped signs from accounts that are not numbers.
- **Fix:** With no account, names may differ only in case, spaces and Unicode form. The lenient match needs the same account, and only one of digits may be written otherwise. The refusal names the first payee.
- **Test:** `tests/bugs/requests/other-payee-is-called-paid.py` shows it. `a_payee_is_the_same_only_beyond_doubt` has the other cases.
- **Cost:** A repeat that corrects an accent, with no account, exits with 3, as at 7ee4699c.
