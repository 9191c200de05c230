# Restore pays returned payout

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** A payout that was pending in the backup, and returned in the lost window, was paid by the restored node.
- **Cause:** Restored books sent their pending payouts at once, and a hub remembers no refusal.
- **Fix:** Such a payout is `Inherited`. It is paid if the statement shows it, goes if it is repeated, and is otherwise returned at the finish. Letting it go at the finish would only have paid it later.
- **Test:** `tests/bugs/restores/restore-pays-returned-payout.py`.
- **Cost:** A payout that was still waiting for funds is returned unless it is repeated. One that had been returned is still paid if it is repeated against the guide.
