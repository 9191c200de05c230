# A payment began on the room of a maker that it could not use

- **Found by:** Reproducing a suspected bug.
- **Showed as:** A payment of 300 in pieces ended `partial` at 100. The only other maker had room, and no lane towards the receiver.
- **Cause:** The check added up the room of every maker whose prices the node had heard.
- **Fix:** Beside the route's own maker, one counts only if lanes lead to it in the one method, and on to the receiver in the other.
- **Test:** The script, and `the_room_of_a_maker_with_no_way_to_the_receiver_does_not_count` in `crates/lab/tests/engine/choices.rs`.
- **Cost:** Two walks through the graph to plan a payment that needs several makers' room.
- **Left:** A maker still counts if its lanes are announced but down.
