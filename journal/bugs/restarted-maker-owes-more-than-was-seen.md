# The audit said that a restarted maker owed more than its witness saw fulfilled

- **Found by:** A sweep of the simulator's seeds 1201 to 6200.
- **Showed as:** Seed 4220: "rule 4: the payer owes 29.448947978, for timely Fulfills of 29.445841056".
- **Cause:** The witness was wrong. The maker sent a swap for 14.585929737, and the next hop counted that. A cut held the Fulfill back, so the swap expired, and held the maker's Reject back too.
  After a crash the swap came again and left at 14.582822815, and the maker [counted the first value](quick-maker-restart-loses-swap.md), as it should. The witness had forgotten that value at the Reject.
- **Fix:** The witness keeps a swap's best copy until the next hop's answer has ended it, or a new bundle takes its id.
- **Test:** `found::a_swap_that_expired_before_a_crash_is_heard_at_the_value_of_its_first_copy`, which runs that seed.
- **Cost:** None.
