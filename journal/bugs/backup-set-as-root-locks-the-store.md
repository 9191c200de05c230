# `backup set` as root made a store that the node could not write

- **Found by:** Independent testing of the guides.
- **Showed as:** The command exited with 1, and so did its repeat as the node's user.
- **Cause:** It made the store's folders as its caller.
- **Fix:** Like `restore`, it refuses any user but the key's owner before it makes a folder.
- **Test:** `operations/backup-set-as-root-locks-the-store`.
- **Cost:** Root must use `sudo -u`.
