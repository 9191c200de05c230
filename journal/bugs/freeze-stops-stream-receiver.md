# A freeze can make payments to the account's own STREAM server stop partway

- **Found by:** Independent testing of clients.
- **Showed as:** As [with a fee](fee-stops-stream-receiver.md). No money is lost.
- **Cause:** The server's probes get F00, and it destroys the connection.
- **Why it seemed to have no fix:** A frozen account is promised both that it can receive, and that its packets get F00. The library destroys the connection once every probe of a volley has had a final code other than F08, whatever else it is sent.
  A probe's condition is random and its data is encrypted, so nothing tells it from a packet that pays. To hold the F00 back does not help, since a probe that times out counts the same. T04 would cure this and break the second promise.
- **Fix:** A frozen account's packets get T04, as those of an account with a fee do. That changes the second promise.
- **Test:** `tests/interop/stream.test.js`.
