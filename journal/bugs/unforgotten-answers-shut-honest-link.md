# Bulky answers during a relay's restart shut its link to an honest next hop

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** After a restart of under a second, the next hop refused all of the relay's bundles for 37 s.
- **Cause:** That of [late answers](late-answers-shut-honest-link.md). 400 Fulfills of 32 KB sufficed, since the relay never heard of them.
- **Fix:** The same. Data is also [kept only while half of the room is free](tenths-of-a-cent-shut-honest-link.md), so a few packets of a cent cannot fill it.
- **Test:** `peers/unforgotten-answers-shut-honest-link`.
- **Cost:** None.
