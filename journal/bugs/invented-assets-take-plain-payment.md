# A neighbour kept 99% of payments in one currency, by routing them through assets of its own

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** In a mesh with no makers, on default settings, USD to XXX to YYY to USD brought 3 for 300.
- **Cause:** That of [invented-asset-passes-trusted-maker](invented-asset-passes-trusted-maker.md). Here nobody prices the route's ends either.
- **Fix:** A chain that ends in the method that it began in is held to a price of 1, less the band.
- **Test:** `tests/bugs/peers/invented-assets-take-plain-payment.py`.
- **Cost:** None.
