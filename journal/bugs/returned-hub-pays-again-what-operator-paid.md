# A hub that returned paid again what the operator had paid

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** An operator pays a payee 100 by hand and retires the hub with `--payouts paid`. When the hub is joined again, the payee gets another 100.
- **Cause:** The fix of [a wrong retirement](returned-hub-hides-wrong-retirement.md) took every `paid` for a guess that the hub had paid.
- **Fix:** The node sends nothing. It opens a review, as for the opposite case, and `status` has a problem until that is released.
- **Test:** `tests/bugs/hubs/returned-hub-pays-again-what-operator-paid.py`.
- **Cost:** A payout that nobody made waits for the operator.
