# A freeze can make payments to the account's own STREAM server stop partway

**Still open.**

- **Found by:** Independent testing of clients.
- **Shows as:** As [with a fee](fee-stops-stream-receiver.md). No money is lost.
- **Cause:** The server's probes get F00, and it destroys the connection.
- **Why it stays:** A frozen account is promised both that it can receive, and that its packets get F00. Nothing tells a probe from a packet that pays. T04 would cure this and break the second promise.
- **Test:** `tests/interop/stream.test.js`, marked as to do.
