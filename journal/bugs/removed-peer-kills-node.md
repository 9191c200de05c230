# `peer remove` aborted the node if payments waited for that peer's unfunded lane

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** An index out of bounds, a second after the removal.
- **Cause:** The lane was forgotten while a line of payments still had its number.
- **Fix:** The line is emptied when the lane is forgotten, and its payments look for another route at once.
- **Test:** `payments_that_wait_for_a_removed_peers_lane_go_another_way` in the engine's tests.
- **Cost:** None.
