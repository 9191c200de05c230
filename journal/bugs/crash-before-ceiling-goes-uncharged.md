# Crashes during a slow commit added up past a neighbour's bound

- **Found by:** A review of the assumptions in the page on the bound, one of which excused it.
- **Showed as:** In the simulator, with disks that took 1 s, six crashes cost a relay 95 on an honest lane. The neighbour's cap was 40, and its lane showed 35.
- **Cause:** A bundle that raised its pair's ceiling left before that record was durable, so a crash put nothing in doubt.
- **Fix:** A bundle above the ceiling that is on disk waits for the record.
- **Test:** `blame::crashes_before_a_ceiling_is_on_disk_do_not_add_up_past_the_bound`.
- **Cost:** One more commit at a relay for the first bundle of a pair that has been idle for 10 to 20 s, and for a burst above its recent peak.
