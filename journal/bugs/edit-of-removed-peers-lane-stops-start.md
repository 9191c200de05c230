# Editing the lane of a removed peer was refused, and stopped every start

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** "There is no peer named b", with the peer in the file.
- **Cause:** An edit held only the part that differed.
- **Fix:** An edit of any part of a peer that is not in force brings back its whole entry.
- **Test:** `an_edit_of_any_part_of_a_removed_peer_brings_all_of_it_back` in the engine's tests.
- **Cost:** None.
