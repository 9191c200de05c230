# With retention on, a lost store ended all backups

- **Found by:** independent testing of retention.
- **Showed as:** `backup set` was refused, an emptied store never became whole, and `status` showed a recent backup that no restore could use.
- **Cause:** every point named an edition, each edition went on from the last, and nothing looked whether the store still had it.
- **Fix:** the keeper takes stock. If the edition lacks anything, the next is made from the disk alone. The journal records where the archive now begins, and the edition which rows it could not store again.
- **Not chosen:** keeping the archive for as many days as the rows. It costs every mirror 190 bytes a payment, and helps only until the first day has been dropped. So until the new edition is stored, recent history below the floor is on the instances' disks alone.
- **Test:** `tests/bugs/journal/no-backup-after-a-lost-store.py`. No store of the random world loses objects.
- **Cost:** one missing object has all the disk's rows stored again. Rows that only a standby has are not stored, and an instance drops nothing beyond rows that it should drop and cannot read from the store.
