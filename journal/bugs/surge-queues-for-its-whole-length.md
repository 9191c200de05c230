# Payments waited out a surge while later ones passed

- **Found by:** Independent testing under overload.
- **Showed as:** In a surge of 30 s, 15,123 payments waited over 15 s, and 2,249 failed.
- **Cause:** The same as [the surge's losses](surge-loses-money-between-honest-nodes.md). And only the node's own line was ever cut short. Of the payments older than 5 s, 72% had never been sent, and most stood in other lines or waited for a price.
- **Fix:** That of the losses. And while a node refuses new payments, it also refuses those that have waited to begin for twice its target and half a second, wherever they wait.
- **Wrong guess:** That the late payments had been tried, and were starved of retries.
- **Test:** `load/surge-queues-for-its-whole-length`.
- **Cost:** During an overload, a payment that waits for an absent receiver gets `busy` too.
