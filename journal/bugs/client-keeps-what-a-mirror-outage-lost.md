# An ILP client kept a packet that was fulfilled while its node had no mirror

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** A busy node lost both mirrors for 65 s and was restarted. A client that had paid in 200 had 300, and the node bore 100 as drift.
- **Cause:** The node counted the Fulfill only in memory, but went on answering Pings. The next hop took that for its chance to commit, and dropped its copy. The question after the restart found nothing.
- **Fix:** A kept Fulfill ages only by new bundles with money from that peer, which a node does not send while its journal is behind.
- **Test:** `connectors/client-keeps-what-a-mirror-outage-lost`.
- **Cost:** A Fulfill whose `Forget` was lost stays on an idle link, within the limit of 8 MiB. A next hop of the second release still drops it.
