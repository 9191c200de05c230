# `--retry-failed` paid a row that was cancelled while pending

- **Found by:** Independent testing of clients, and of a record of clients' requests.
- **Showed as:** 130 was paid in place of 30.
- **Cause:** `may_be_tried_again` read the receiver's status, and not `cancelled`.
- **Fix:** It reads both. Later tries are still looked up, since 7ee4699c made them.
- **Test:** `remittances/row-cancelled-on-its-way-is-paid` and `remittances/stopped-row-is-paid-by-retry`.
- **Cost:** A row that was cancelled in order to correct it needs a new key.
