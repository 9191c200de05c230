# A disk that was slow but on time kept a node refusing for a second after each stall

- **Found by:** The simulator's test of hops that hiccup, which came to fail on its own seed.
- **Showed as:** 76 to 95% of packets were delivered on eight seeds, against 80 to 98% at the second release.
- **Cause:** For a second after late commits, any lag over 31 ms counted as the same overload. A commit without mirrors now takes two syncs, so on a disk of 40 ms every commit passed that.
- **Fix:** The sign is a lag that is 31 ms over what the last timely commit took.
- **Test:** `a_disk_that_is_slow_but_on_time_is_no_sign_of_the_last_overload`, and `hops_that_hiccup_and_peers_that_stall_do_not_get_other_payments_refused`. The eight seeds now deliver 86 to 97%, so four of them are still under that test's 95%.
- **Cost:** None seen.
