# A learned route stayed after its prefix left `accept_routes`

- **Found by:** independent testing of the Interledger edge.
- **Showed as:** Packets went on to the old connector, and the new one's broadcast was ignored.
- **Cause:** Only routes within the present list were ever removed.
- **Fix:** The edit of the account removes them, in the same commit. Routes in the config file stay.
- **Test:** `tests/bugs/connectors/revoked-route-stays.py`.
- **Cost:** At first [the operator's own routes](account-edit-deletes-static-route.md) went too.
