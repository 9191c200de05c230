# A wallet that refused a grant with 401 was not paid by SPSP

- **Found by:** independent testing of the fixes to Open Payments.
- **Showed as:** With `api.public_url` set, the payment was refused for good.
- **Cause:** [An earlier fix](wallet-hiccup-pays-by-spsp.md) took every 401 for the node's URL as a failure to fetch its key.
- **Fix:** It is read so only if the server takes no key in the request, and said 400 to that. One that has refused the key itself had nothing to fetch.
- **Test:** `connectors/refused-grant-no-longer-falls-back`. `tests/interop/open-payments.test.js` keeps the other case.
- **Cost:** An older server that means its 401 cannot be told from one that failed, and is not paid while `public_url` is set.
