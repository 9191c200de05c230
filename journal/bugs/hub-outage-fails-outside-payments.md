# A hub's outage failed outside payments

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A node with a working store paid a wallet on a funded lane while its hub was down. The payment failed at its timeout.
- **Cause:** The store stood in for the hubs only for a retry.
- **Fix:** The store stands in for every exit.
- **Cost:** An old copy of the store can hide an outside payment that no hub heard of.
- **Test:** `tests/bugs/restores/hub-outage-fails-outside-payments.py`.
