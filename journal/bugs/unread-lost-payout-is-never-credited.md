# A payout that a hub loses before its payee has read it is never credited, and no log says whose it was

- **Found by:** Independent testing of the fixes to hubs and prices.
- **Shows as:** A payout of 400 is paid while its payee is down, and is lost with the hub's data. The payer logs that it has more at the hub, and that is withdrawn. The payee logs nothing. The payer's customer is 400 short, the payee's has nothing, and a repeat under the same key exits 0. Under load, with a node killed at each of three losses, about 1% of payouts ended so.
- **Cause:** The payer logs only a net sum and a range of line numbers, so nobody can tell which customer is owed. The guide says "Name no customer", and does not say what to do when the nodes' sums do not cancel.
- **Fix:** The payer knows its lost transfers by [the trail](../hub-restores.md#the-money-on-lost-lines), and sends them again. The payee credits each once.
- **Test:** `settlement/unread-lost-payout-is-never-credited`, and `funding/tests/lost_lines.rs`.
  `settlement/busy-hub-loses-payouts` does the same under load.
- **Cost:** About 30 bytes of history for each line, and two small records for each payout. Payouts from before the upgrade are not sent again.
