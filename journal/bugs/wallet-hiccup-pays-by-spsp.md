# One 503 from a wallet made the node pay by SPSP

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** The money arrived where Rafiki's wallet is not told of it.
- **Cause:** Any failed status or broken body was taken for "not Open Payments", and any 401 for "no grant".
- **Fix:** SPSP is asked only after a whole answer that is not Open Payments, or 400, 404, 405, 406 or 415. A 401 from a server that can only fetch the key refuses the payment.
- **Test:** `tests/bugs/connectors/wallet-hiccup-pays-by-spsp.py`, and the 401 in `tests/interop/open-payments.test.js`.
- **Cost:** An SPSP server that answers a request for JSON with a 5xx or 403 cannot be paid. Nor can an older wallet that cannot reach `api.public_url`.
