# A node that handed over called a good token wrong

- **Found by:** Independent testing of the clients.
- **Showed as:** A line of each batch that was open under the admin token got `unauthorized`, so a client did not send it again.
- **Cause:** The check of a lasting connection's token turned every error into that one, also that the node was no longer ready.
- **Fix:** It passes the error on.
- **Test:** `business/stopping-node-calls-token-wrong`.
- **Cost:** None.
