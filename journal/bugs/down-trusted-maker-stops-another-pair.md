# While a trusted maker is down, payments by slippage wait in any pair that it and another source price between them

**Still open.**

- **Found by:** Independent testing of the fixes to hubs and prices.
- **Shows as:** A payer trusts a maker of USD/EUR and one of EUR/KES. It pays USD to KES through two other makers, behind two peers, that confirm each other. The EUR/KES maker is killed. Every payment on the default slippage then fails with T99, "too few other makers confirm the price" (watched for 40 s), though that maker is on neither route and does not deal in the pair.
- **Cause:** `is_half_missing` counts the last snapshot of a trusted maker however old it is. With USD on most boards, one trusted maker's outage holds up every pair between its assets and any other source's. If that is meant, the reference and the error should say so, and name the maker.
- **Tried:** Nothing yet.
- **Test:** `payments/down-trusted-maker-stops-another-pair`, which is expected to fail.
