# A twin that came just as a start ended made the next start refuse its folder

- **Found by:** A long run of the checker, as `no_process_dies_of_itself`.
- **Showed as:** A hub got ready, and a twin on an empty disk took its mirrors 20 ms later. Every later start on the hub's folder exited, and said that the folder held confirmed records.
  It held none: the twin had heard both mirrors, neither had restarted, and neither had a batch of the fenced run.
- **Cause:** A log whose last run has written nothing is [not taken on its witnesses' word](old-books-served-while-hub-is-down.md), since that run may have begun on old copies.
  The twin therefore also recorded [a doubt](unhalted-start-overwrites-unsynced-books.md), by which the fenced run's first batch, on its own disk alone, counted as confirmed.
  But such a doubt covers only the adopted epoch and later ones, and two witnesses hold all that those committed.
- **Fix:** Only a start without two witnesses records a doubt. What a start asks of hubs and members is unchanged.
- **Test:** `a_twin_at_any_step_of_a_start_leaves_a_folder_that_starts_again` in `crates/journal/tests/recovery/forks.rs`.
- **Cost:** The doubt could cover the latest books by chance: a start from a snapshot has a clock that is behind them, dies before its first batch, and the next has a clock that is ahead. Had it written that batch, no doubt would have covered them either.
- **What was left:** A twin that found a mirror just restarted had no two witnesses, and [could still stop the next start](remounted-folder-stops-start.md).
