# Shared bill is overcharged after restore

- **Found by:** A review of the fixes for restores.
- **Showed as:** `restore --charge` without `sent=` charges all of a complete bill, though others had paid a part of it.
- **Cause:** A wallet shows what a bill has received, but not from whom.
- **Fix:** The command asks for `sent=` whenever the order was for what a bill had due. A bill that one payer completed looks like one that two did, so no figure of its own can be right.
- **Test:** `tests/bugs/restores/shared-bill-is-overcharged-after-restore.py`. It had demanded the right charge without a figure, which its control rules out. It now demands that a charge without one and then with one take the right sum in all.
- **Cost:** The operator looks up one more figure.
