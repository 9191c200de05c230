# With one mirror's disk hung, a pause of the primary took both instances down

- **Found by:** independent testing of the journal.
- **Showed as:** no commit for as long as the disk hung.
- **Cause:** a claim fences at once, but is granted only when it is durable. The standby took any mirror that answered for a working one.
- **Fix:** every start first has each mirror make a test write.
- **Test:** `standbys::a_mirror_whose_disk_hangs_lets_no_standby_fence_the_primary` in `crates/journal/tests/recovery`.
- **Cost:** see [copies](../copies.md).
