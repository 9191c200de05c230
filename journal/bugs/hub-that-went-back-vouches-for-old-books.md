# A hub that went back vouched for old books

- **Found by:** Independent testing of hubs.
- **Showed as:** A node on old books takes a hub that has already stopped as having gone back for proof that they are the latest, and a customer with 100 pays out 200.
- **Cause:** Any answer to a subscription ended a node's doubt.
- **Fix:** Only a sound hub ends it, and only one that [has heard all that later books said](../hub-arrears.md). Until then the node sends that hub no batch. A first try made a restored node wait for such a hub too. A snapshot from that wait then passed for the restore, in the random world's seed 73.
- **Test:** `tests/bugs/hubs/hub-that-went-back-vouches-for-old-books.py`.
- **Cost:** A node that restarts with its mirrors needs `tallow vouch` if its only hub has been restored meanwhile, and waits while that hub does.
