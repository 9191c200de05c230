# Stale copy of store repeats outside payment

- **Found by:** A review of the fixes for restores.
- **Showed as:** After a restore from an old copy of the store without `--accept-older`, a lost outside payment is paid twice if it is first repeated after `restore --finish`, later than the guide says.
- **Cause:** Nothing in the copy or at a hub shows that the store went on.
- **Fix:** [The hubs count the exits](../restores.md#the-hubs-count-the-exits), so the copy is seen to lack one.
- **Test:** `tests/bugs/restores/stale-copy-of-store-repeats-outside-payment.py` with `--unaware`.
- **Cost:** Outside payments of a node that has had a backup wait while all its hubs are down.
