# While a mirror was being replaced, `status` promised a takeover that could not happen

- **Found by:** The journal's random test of promised takeovers, on seed 7 of its first run.
- **Showed as:** Two of the four old mirrors shared the primary's machine, and a new one was joining elsewhere. `status` said that a takeover was possible. That machine was destroyed, and the standby waited for good.
- **Cause:** The status counted a majority of all five together. A start needs one of the old list, and one of the new.
- **Fix:** The status asks each list, as a commit and a start do. A handover goes by the same count.
- **Test:** `a_takeover_that_status_promises_happens_after_random_changes_of_mirrors`. It also held on 320 further seeds.
- **Cost:** A standby's own status goes by the list that it has read, so it may say no for a moment after a change.
