# Older backup repeats outside payment

- **Found by:** A review of the fixes for restores.
- **Showed as:** After a restore from an older backup than the node's last, a lost outside payment is paid twice if it is first repeated after `restore --finish`.
- **Cause:** The hubs remember `backup off`, but not that the node went on to a later point or another store.
- **Fix:** None, and none has been tried. A plan: let the batch numbers leap at a change of store too, and record `--accept-older` with the restore.
- **Test:** `tests/bugs/restores/older-backup-repeats-outside-payment.py`, which is expected to fail.
- **Cost:** None.
