# An approved `retire-hub` ended a later payout as paid

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A payout of 900 that was ordered while the request waited ended `paid`, though nobody had paid it.
- **Cause:** The request's words had only its arguments.
- **Fix:** They name the first 20 payouts that it would end, with the sum of the rest and a digest of all. Any other list makes it stale.
- **Test:** `tests/bugs/requests/approved-retirement-ends-later-payouts.py`.
- **Cost:** While customers go on ordering payouts at the lost hub, their accounts had to be frozen first, until [that was fixed](customers-payouts-keep-retirement-stale.md).
