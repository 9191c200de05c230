# A mesh that was short of cores swung in and out of refusals at its hops

- **Found by:** The simulator, in `a_mesh_that_is_short_of_cores_refuses_the_excess_and_carries_the_rest_promptly`.
- **Showed as:** Seconds with a p99 over 1 s, or under 5,000 packets. Five seeds of eight missed the test's limits.
- **Cause:** The node's window aimed at commits of three quarters of the lag at which hops refuse, and cut by a fifth at a time.
- **Fix:** While the window is turning payments away it aims at half, and it cuts by a tenth.
- **Test:** That test. Its scenario now meets its limits on 21 seeds of 24, so it is still marginal.
- **Cost:** About 7% fewer packets during such an overload.
- **Tried first:** Aiming at half all the time. The p99 was under 0.8 s on all of 16 seeds, but four then refused a few packets after the overload had ended.
