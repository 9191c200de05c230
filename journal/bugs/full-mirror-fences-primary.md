# With one mirror full, a brief break took both instances down

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** The primary's connections closed for 0.15 s or more. The standby fenced it, was refused by the full mirror, and neither served until space was freed.
- **Cause:** A mirror said that it was full only while a client that it had refused was connected, and the rehearsal's test write needs no room.
- **Fix:** The test write names the length of the log that the start would bring, and each report says whether that fits. With standbys, a start claims nothing until two mirrors have room. Hubs run the same code.
- **Test:** `journal/full-mirror-fences-primary`, and `a_standby_fences_no_primary_while_a_mirror_has_no_room_for_its_log` in `crates/journal/tests/recovery/limits.rs`.
- **Cost:** A start that waits for room notices it within 5 s, not 2 s. Two messages of the unreleased protocol have one more field.
- **Not built:** Remembering the refusal for the journal. The mirror's restart would forget it, and a refused archive stops no start.
- **Left:** The room is not reserved, so a mirror can still fill in the two round trips before the log arrives. A mirror of the second release cannot be asked.
