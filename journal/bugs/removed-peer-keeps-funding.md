# A node kept funding a peer that had removed it

- **Found by:** independent testing of settlement.
- **Showed as:** The whole hold was locked when the peer retired.
- **Cause:** The peer's word outlived its connection.
- **Fix:** It ends with the connection, and a removed peer that connects is always told.
- **Test:** `lab/tests/engine/parting.rs`, and both scripts.
- **Cost:** A lane is not topped up while its link is down.
