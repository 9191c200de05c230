# A maker that lay behind the route's own maker counted as room

- **Found by:** independent testing of the latest fixes
- **Showed as:** The only usable maker had room for 100. A payment of 300 began, and ended partial.
- **Cause:** `routes/reach.rs` joined two separate walks, which could pass the same node, as no path can.
- **Fix:** A maker counts only if a whole path through it is found. Where its shortest ways in and out cross, each is tried again round the other.
- **Test:** `payments/maker-behind-a-maker-counts-as-room`, and `choices::the_room_of_a_maker_counts_only_if_a_path_through_it_passes_no_node_twice`.
- **Cost:** Up to two more walks for a maker whose ways cross. One that needs a detour on both ways is not counted.
