# A hub that waited for its nodes said nothing of it

- **Found by:** Independent testing of the fixes to hubs.
- **Showed as:** After a restart with its mirrors, the hub took no orders for up to 34 s, and its status named no cause.
- **Cause:** Only a proved loss was in the status.
- **Fix:** The status says what the hub waits for. `/ready` stays 204: nodes that a load balancer routes by it must be able to call.
- **Test:** `settlement/waiting-hub-looks-healthy`.
- **Cost:** None.
