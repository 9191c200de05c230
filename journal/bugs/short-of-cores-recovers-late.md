# A mesh sometimes still refused payments a second or two after an overload

- **Found by:** The simulator's tests of overload, on other seeds than their own.
- **Showed as:** About one seed in six missed the limits of `a_surge_is_refused_in_part_and_leaves_no_slump`, against 2 of 36 at 4724764.
- **Cause:** A relay refuses only once most of a second's work is queued before it. Corridors heeded only refusals, and a second after each cut their windows doubled. So the relay swung between a long queue and refusing everything, with a p99 of 3 to 5 s. A surge that ended at the top of a swing left 2,000 payments to drain.
  On shared cores, a node's window also outlived the overload by 3 s.
- **Fix:** After a hop was busy, answers that stay 125 ms later than their route's fastest narrow the corridor's window. The surge's p99 is then 1.3 s, and it delivers 55% in place of 49%. All of 24 seeds refuse nothing from a second after it.
  A node's window goes after a second with room, and grows by a 32nd with each commit in place of an eighth. No seed of 24 that is short of cores recovers late.
- **Test:** `a_surge_keeps_no_long_queue_before_a_relay_so_all_is_well_a_second_after_it`, and `scale/short-of-cores-recovers-late`.
- **Cost:** A route that becomes 125 ms slower for good just as a hop is busy keeps its least window for up to 30 s. Where hops hiccup, up to 0.7% fewer packets are taken on.
- **Tried first:** Lifting the refusal sooner (18 of 32 seeds missed), a larger reward for a retry that delivers (6 of 32), refunding a retry that never left (18 of 48), refusing clear corridors behind a stale backlog (5 of 48), and counting a corridor as clear a second after its last cut (38 of 48).
  Keeping the fastest round trip for 10 s at all times took the queue for the route late in a surge, and slow disks for a queue, which cost 2% where hops hiccup. Deeper cuts of the node's window gained nothing.
- **Left:** During an overload of shared cores, 3 seeds of 24 have one second [outside that test's limits](overload-swings.md).
- **It came back:** Seed 12 on one core refused 1 of 843 payments in the second second after the surge. Each refusal renews a node's overload, and refusals keep its line short, so a clump of payments was refused though all were on time again.
  The line is now short only while payments are late. Of 32 seeds none then recovers late, against one without that, which is thin evidence.
- **Still open:** After other changes to the engine, seeds 11 and 12 of the script's 24 recover late, so that was no cure.
