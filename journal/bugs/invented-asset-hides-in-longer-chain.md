# A liar kept 99% of a swap over two legs, though a trusted maker priced each

- **Found by:** Independent testing of the fixes to sending and prices.
- **Showed as:** USD to EUR to XXX to KES brought 3 for 300.
- **Cause:** The fix of invented-asset-passes-trusted-maker vetted only the whole chain, and no source priced USD against KES.
- **Fix:** Every run of conversions is vetted. And two of the operator's sources that share an asset now price a pair between them, or the liar could quote USD to KES in one step.
- **Test:** `tests/bugs/peers/invented-asset-hides-in-longer-chain.py`, and `two_trusted_makers_price_a_pair_between_them`.
- **Cost:** A route with n conversions takes n(n+1)/2 vettings. A pair that needs three sources is still left to the peers' vote.
