# A payment whose result could not be written gave no key, and its repeat paid twice

- **Found by:** independent testing of the operator's tools.
- **Showed as:** `tallow pay` with its output on a full disk paid, and exited with 4. Run again as the manual says, it paid again.
- **Cause:** Each path to exit code 4 had to print the key itself. The one for a failed write did not, nor did the one for an abandoned payment.
- **Fix:** `main` adds the key that the command made to every exit with 4.
- **Test:** `exit_codes_say_whether_money_moved` in the operators' tests, and the script in `tests/bugs`.
- **Cost:** None.
