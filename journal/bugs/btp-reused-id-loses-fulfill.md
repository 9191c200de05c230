# A BTP client that used an id again got the old Fulfill

- **Found by:** independent testing of the fixes to BTP.
- **Showed as:** After a reset, the Fulfill of 1 came under the id of a packet of 50, and that packet's own never came.
- **Cause:** Written Fulfills are kept for the next connection, and of two with one id the first went.
- **Fix:** A new request under an id confirms the old answer, which is dropped. Of two that are left, the later goes.
- **Test:** `connectors/btp-reused-id-loses-fulfill`.
- **Cost:** A set of recent ids for each connection.
