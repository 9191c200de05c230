# Flights over a cap: the witness was wrong

- **Found by:** One of two drills of `scenarios/hostile-peers.toml`: "P5: the payer took 3 bundles over this lane's caps". Its files were not kept, so the match below is by kind.
- **Reproduced:** In the simulator, on about one seed in three, with 20 nodes, `cap_share = 0.1`, and five peers that `replay` beside `false-open` or `garbage`. In each case that was read, the witness had tied a flight to the wrong source, or could not be sure of it.
- **Causes:**
  1. A peer had a fulfilled id forgotten, sent the bundle anew, and then said that it no longer waited. The node rightly made that flight overdue, which frees its cap. The witness tied no flight to a fulfilled id, and went on counting it.
  2. Replayed bundles look alike, and the witness guesses which one a forward was made from. It charged `cap_in` with the guess, which could be a larger bundle or another peer's.
  3. After a wrong guess, the one bundle that was left counted as certain. That also gave false alarms about marks.
- **Fix:** A fulfilled id keeps its new flight. A forward that may be of several bundles takes only the room that holds for all of them.
- **Wrong guesses:** Flights that a kill revives, and second copies. Neither is needed.
- **Test:** Two in `lab/src/witness/bundles.rs`.
