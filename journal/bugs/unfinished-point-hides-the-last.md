# An unfinished point hid the last whole one

- **Found by:** The random world, whose seed 109 at 15ec87d0 said that a keeper missed `log/`.
- **Showed as:** A store had lost nothing, but its latest point seemed to lack a slice. A restore would have passed over that point, and lost what it had confirmed.
- **Cause:** `Catalog::chain` went back from a point by the longest slice that ended at each place. After a checkpoint the log is stored again from a later base, so its slices are cut elsewhere. If that store failed midway, one of them could be the longest, and lead only to the later base.
- **Fix:** The search turns back at a dead end.
- **Test:** `an_unfinished_point_does_not_hide_the_one_before_it` in `crates/journal/src/backup/catalog.rs`.
- **Cost:** None. Real slices hold 8 MiB, so it took a log longer than that.
- **Wrong guess:** That tidying had deleted a slice while it was being stored again. The store's calls showed no such deletion.
