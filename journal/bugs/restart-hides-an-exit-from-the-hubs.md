# A restart hid an exit from the hubs

- **Found by:** Writing scripts for the limits in [Restores](../restores.md).
- **Showed as:** A wallet was paid while the hub was down, and the node restarted before the hub was back. After a restore from an old copy of the store, a repeat after the finish paid it again.
- **Cause:** The number that the hubs had yet to hear was kept only in memory.
- **Fix:** A start tells them the latest number in its books.
- **Test:** `restores/restart-hides-an-exit-from-the-hubs`.
- **Cost:** An exit that still waited for a dead store at a restart is counted. If it is then lost, only `restore --all-repeated` ends the doubt.
