# Under a limit on threads, webhooks or a DNS outage made a node exit

- **Found by:** Running nodes under the limits of containers.
- **Showed as:** With 64 threads, 200 healthy webhooks, or 80 named peers and a silent name server, made a node exit and blame its disk.
- **Cause:** Each webhook's read and each lookup took a thread. The archive's writer and the index's flush started theirs at need, and took a refusal for a failed write.
- **Fix:** `tallow_net::Crew` is a few threads for one kind of work, which waits when they are taken. Lookups, webhooks' reads and the history's work each have one. Both writers and one of the history's threads are there from the start. `fetch/budget.rs` also shares out a quarter of the open files among webhooks, ILP posts and queries.
- **Not chosen:** An asynchronous resolver needs no thread, but ignores `nsswitch.conf` and lengthens the first build. Tokio's blocking pool cannot keep one thread and let the rest go, and aborts if it has none.
- **Test:** `operations/thread-limit-stops-node` and `operations/hung-webhooks-take-every-file`.
- **Cost:** A name that is new or last failed waits for one of 8 threads, or of 4 if it is not a peer's. Names that last resolved have their own. Old history is fetched from the store by 16 threads, where it was 64.
