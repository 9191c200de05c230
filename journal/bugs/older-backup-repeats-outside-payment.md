# Older backup repeats outside payment

- **Found by:** A review of the fixes for restores.
- **Showed as:** After a restore from an older backup than the node's last, a lost outside payment was paid twice if it was first repeated after `restore --finish`.
- **Cause:** The hubs remembered `backup off`, but not that the node went on to another store. The node did not know of `--accept-older`.
- **Fix:** The batch numbers leap at a change of store too. A restore with `--accept-older` counts as one whose books may lack what waited for the backup. [An old copy of a store](stale-copy-of-store-repeats-outside-payment.md) is still not noticed.
- **Test:** `tests/bugs/restores/older-backup-repeats-outside-payment.py`. Also `stale-copy-of-store-repeats-outside-payment.py`.
- **Cost:** After a change of store, or a takeover by an instance that names it otherwise, outside payments wait until a hub has answered. After `--accept-older`, waiting remittances become reviews.
