# Without mirrors, damage to the last write lost confirmed records with no word

- **Found by:** a review of what the manual admitted.
- **Showed as:** 475 records after a start, of 476 that were confirmed, with one bit flipped.
- **Cause:** a last block that fails its checksum looks like one that a crash tore, and is dropped.
- **Fix:** with no mirrors a block counts only once another follows it, be that an empty one. Damage to a confirmed block is then a gap, which stops the start.
- **Test:** `damage::without_mirrors_damage_to_the_last_write_loses_nothing_that_was_confirmed` in `crates/journal/tests/recovery`.
- **Cost:** a commit without mirrors waits for two syncs, not one. Under load the second carries the next batches, so there are no more syncs a second.
