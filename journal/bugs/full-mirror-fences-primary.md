# With one mirror full, a brief break takes both instances down

**Still open.**

- **Found by:** independent checking of a record against the promises
- **Shows as:** The primary's connections close for 0.15 s or more. The standby fences it, is refused by the full mirror, and neither serves until space is freed. A hub should do the same.
- **Cause:** By reading: a mirror says that it is full only while a client that it refused is connected, and the rehearsal's test write does not go through `Space::reserve`.
- **Not tried:** Keeping the refusal for the journal, and not for its connection, until the space would be granted. A start that holds the epoch could also fill a spare.
- **Test:** `journal/full-mirror-fences-primary`, which is expected to fail.
