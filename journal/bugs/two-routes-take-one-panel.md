# A firm quote timed out without one try

- **Found by:** [The random world](../random-world.md), in seed 101949 at 5d92f10f.
- **Showed as:** R00 after 30 s in a calm world, with an empty `attempt_log`. The node asked for prices ten times a second throughout.
- **Cause:** Its plan priced two routes, and each was confirmed only by a panel seated round it. A node had one panel, so each route in turn undid the other's.
- **Fix:** What a panel said stays with its route until it expires.
- **Test:** `vetting::two_routes_that_need_different_panels_are_confirmed_together`.
- **Tried first:** On paper: one turn for each route in 5 s, which would refuse a confirmed route whenever another is in use; merging the panels, which would give a maker behind two peers two votes.
