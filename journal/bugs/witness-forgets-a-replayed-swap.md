# The audit said that a maker owed too much for a swap that was replayed

- **Found by:** A drill of `scenarios/hostile-peers.toml`.
- **Showed as:** "rule 4: the payer owes 259.725060329, for timely Fulfills of 259.725059024".
- **Cause:** The witness was wrong. Just after a maker's start a hostile node replayed a swap, and the next hop repeated its Fulfill. The maker counted the first copy's value, as it then might, and the replayer paid for it.
  The witness had forgotten that value when the first copy ended.
- **Fix:** In a run with a hostile node, the witness keeps each swap's best copy for good, as it does the Fulfills that its node has sent.
- **Since flights:** A replay is a new bundle with a flight of its own, so the witness keeps no copies.
- **Test:** `thieves::replayed_swaps_leave_a_clean_audit`.
