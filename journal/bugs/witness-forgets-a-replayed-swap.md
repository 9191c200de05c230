# The audit said that a maker owed too much for a swap that was replayed

- **Found by:** A drill of `scenarios/hostile-peers.toml`.
- **Showed as:** "rule 4: the payer owes 259.725060329, for timely Fulfills of 259.725059024".
- **Cause:** The witness was wrong. Just after a maker's start a hostile node replayed a swap, and the next hop repeated its Fulfill. The maker counted the first copy's value, [as it may](../../docs/internals/protocol.md#silence-and-resumption), and the replayer paid for it.
  The witness had forgotten that value when the first copy ended.
- **Fix:** In a run with a hostile node, the witness keeps each swap's best copy for good, as it does the Fulfills that its node has sent.
- **Test:** `thieves::a_replayed_swap_is_heard_at_the_value_of_its_first_copy`.
- **Cost:** The witness's memory, in such runs.
