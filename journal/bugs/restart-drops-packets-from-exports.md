# A restart dropped a connector's packets from exports

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A packet of 40 was missing from `export transactions`, and an ended period closed at 100 where the balance was 60.
- **Cause:** An ILP client's packets get a row once a minute, and the list of balances that awaited one was only in memory.
- **Fix:** That list is journalled, ahead of the packet's own record, and a start books it at once. That covers a crash and a takeover too.
- **Test:** `tests/bugs/clients/restart-drops-packets-from-exports.py`.
- **Cost:** Two small records a minute for each balance that packets move. Packets of the last minute before the upgrade from 7ee4699c are still dated by their balance's next row.
