# Idle lanes that have given up their credit get none back

- **Found by:** Jain's index on new seeds of a short account: see [the runs](../fair-shares.md#what-it-costs-and-what-is-left).
- **Showed as:** 35 idle lanes of one account had no credit at all for up to 30 s, while eight busy ones held 1,570 USD.
- **A wrong guess:** Large bundles were blamed. In traces of seeds 204, 208 and 210, payouts took the credit, as they are meant to.
- **Cause:** Where half of the money cannot give each idle lane a large packet, each has a share of that half. But such a lane claims no income and borrowed nothing, so a share that it had once given up never came back.
- **Fix:** An idle lane with less than half of its share borrows it back.
- **What no rule can change:** 40 lanes cannot each have 100 USD out of 1,500. The lab counts a lane as starved while it lacks the largest packet, whether or not anything is sent to it, so it still reports long waits on those seeds.
- **Test:** `f1_idle_lanes_that_gave_all_to_a_payout_get_their_share_back_beside_busy_ones`.
