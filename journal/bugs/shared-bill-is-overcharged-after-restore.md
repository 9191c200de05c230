# Shared bill is overcharged after restore

- **Found by:** A review of the fixes for restores.
- **Showed as:** `restore --charge` without `sent=` charges all of a complete bill, though others had paid a part of it.
- **Cause:** A wallet shows what a bill has received, but not from whom.
- **Fix:** None, and none has been tried. The command could demand `sent=` for every complete bill.
- **Test:** `tests/bugs/restores/shared-bill-is-overcharged-after-restore.py`, which is expected to fail.
- **Cost:** None.
