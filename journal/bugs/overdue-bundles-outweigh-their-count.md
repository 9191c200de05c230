# An overdue bundle counted as one packet, and kept 256

- **Found by:** Independent testing of flights, as a dishonest neighbour.
- **Showed as:** A neighbour that posed as 0873548 left 7,522 bundles unanswered, worth two cents in all. The relay grew by 161 MiB, against 7 MiB for a neighbour that said `Hello`.
- **Cause:** Such a peer is asked with a copy of the Prepare, which had all its parts and its destination.
- **Fix:** The copy is cut to one part once the flight is overdue. The peer looks only at its id by then.
- **Test:** None. No flight keeps a Prepare to ask with, since [no peer is asked that way](../old-releases.md).
