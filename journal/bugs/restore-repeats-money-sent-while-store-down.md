# Money that left while the store was down left again after a restore

- **Found by:** Independent testing of backups.
- **Showed as:** A wallet got 80 for a payment of 40.
- **Cause:** A store that failed was not waited for.
- **Fix:** The payment waits until the store is back, its time is up, or the operator runs `backup off`. Its caller is told why at once. An [earlier fix](restored-outside-payment-is-paid-twice.md) caught only repeats before `restore --finish`. It stays for restores after `backup off`, or without a backup.
- **Test:** `restores/restore-repeats-money-sent-while-store-down`. The random world demands the wait too.
- **Cost:** A store that is down stops payments outside Tallow.
