# Payments waited out a surge while later ones passed

**Open** on a core that loses a quarter of its time.

- **Found by:** Independent testing under overload.
- **Showed as:** In a surge of 30 s, 15,123 payments waited over 15 s, and 2,249 failed.
- **Cause:** The same as [the surge's losses](surge-loses-money-between-honest-nodes.md). And only the node's own line was ever cut short. Of the payments older than 5 s, 72% had never been sent, and most stood in other lines or waited for a price.
- **Fix:** That of the losses. And while a node refuses new payments, it also refuses those that have waited to begin for twice its target and half a second, wherever they wait.
- **Wrong guess:** That the late payments had been tried, and were starved of retries.
- **Test:** `load/surge-queues-for-its-whole-length`.
- **Cost:** During an overload, a payment that waits for an absent receiver gets `busy` too.

## On a slower core

- **Found by:** CI, on a host that took about 25% of the CPU. A real-time process that takes as much of the core, in bursts of about 20 ms, shows it too.
- **Cause:** Mostly [probes that fed the overload](../surges.md#probes-fed-the-overload), which is fixed. Side by side at 25%, 2 payments were late against 120.
- **Left:** The scheduler gives the busiest sender 1% of the core, like any other node. It falls behind and refuses bundles, and payments to it that have been sent once cannot get `busy`. At a third, on a crowded host, the makers fall behind too and a hundred or more are late, in one run 6,799.
- **Test:** The same script, which is expected to fail there, `an_overload_lasts_while_nothing_comes_back_but_not_through_a_rest` and `a_slower_full_machine_gives_no_more_free_places`.
- **Cost:** An overloaded sender takes up to 5 s to blame a hop that stalls, and about a second longer to notice that a receiver is back.
