# A slow commit let an older snapshot back

- **Found by:** Independent study of the simulator's failing seeds.
- **Showed as:** A replay of snapshot 1 was put in use, and snapshot 2 was refused as `superseded`.
- **Cause:** A copy could extend the held snapshot's life before any number was checked. And a snapshot whose commit took over 1 s was dropped.
- **Fix:** Only the highest number is extended. A snapshot waits for its commit however long that takes, and only its asks end after 1 s.
- **Test:** `flights/slow-commit-lets-older-snapshot-back`.
- **Cost:** None.
