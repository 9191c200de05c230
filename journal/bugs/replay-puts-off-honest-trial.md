# Any neighbour could keep the doubts on an honest next hop's lane from being judged

- **Found by:** Independent testing of the fixes to the bound.
- **Showed as:** An honest peer's 400 was still in doubt after 40 s, and its hold was funded that much less. It cost the neighbour 0.0002.
- **Cause:** A `Forget` was honoured while its Fulfill was still being committed, so a copy of the Prepare reached the next hop before the relay's own `Forget`.
  Since the F00 for a replay ends no bundle, the copy expired, and that began the lane's trial again.
- **Fix:** A `Forget` counts only once the gate has let the Fulfill out. No honest peer can send it sooner.
- **Test:** The script, and `a_replay_while_its_fulfill_commits_…` in `blame`.
- **Cost:** None.
