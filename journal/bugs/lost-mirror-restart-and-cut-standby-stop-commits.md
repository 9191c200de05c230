# With a standby down and one of three mirrors lost, another mirror's restart stops commits, and the spare does not step in

**Still open.**

- **Found by:** Independent testing of the fixes to hubs.
- **Shows as:** A node has a standby, three mirrors and a spare. The standby is down, one mirror is lost, and 1 s later another restarts with its disk. The primary, two mirrors and the spare are sound. Writes and reads get 503 (watched for 40 s), the spare never steps in, and the error blames "its mirrors or its disk". With the standby up, commits go on at once.
- **Cause:** With standbys a restarted mirror is doubted until every other mirror, or every standby, vouches for the epoch. The spare's swap needs a commit on the old list, which that doubt prevents. The fix of restored-mirror-lets-fenced-primary-commit made it.
- **Tried:** Nothing yet.
- **Test:** `journal/lost-mirror-restart-and-cut-standby-stop-commits`, which is expected to fail.
