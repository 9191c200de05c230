# A neighbour's Rejects made two honest nodes close their link

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** On a long, slow line the link closed every ten seconds, and the neighbour kept the money whose Fulfills were then late.
- **Cause:** Rejects three times the size of their Prepares piled up behind the window, the node went on admitting, and at 8 MiB it closed the connection.
- **Fix:** With 1 MiB of answers waiting it refuses that peer's bundles. At 8 MiB it drops the least valuable answers, and stays connected.
  A connection still closes at 65,536 barred ids; what that makes late [counts against the neighbour's bound](../blame.md).
- **Test:** The script.
- **Cost:** A dropped answer leaves its bundle to expire.
