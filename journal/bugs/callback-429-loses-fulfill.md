# One 429 lost a connector's Fulfill

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A callback that was answered with 429 was never posted again, and the connector was charged 40.
- **Cause:** Any status under 500 was taken as final.
- **Fix:** 401, 408, 425 and 429 say that the client has not looked at the answer, so they are retried too, with the account's current token. A Fulfill that is never taken is logged as a warning.
- **Test:** `tests/bugs/clients/callback-429-loses-fulfill.py`.
- **Cost:** None.
