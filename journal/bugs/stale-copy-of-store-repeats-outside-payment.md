# Stale copy of store repeats outside payment

- **Found by:** A review of the fixes for restores.
- **Showed as:** After a restore from an old copy of the store without `--accept-older`, a lost outside payment is paid twice if it is first repeated after `restore --finish`, later than the guide says.
- **Cause:** Nothing in the copy or at a hub shows that the store went on.
- **Fix:** None, and none has been tried. A hub would have to hear of each outside payment before it leaves.
- **Test:** `tests/bugs/restores/stale-copy-of-store-repeats-outside-payment.py --unaware`, which is expected to fail.
- **Cost:** None.
