# A maker that restarts at once loses the price's move on a swap in flight

**Still open.**

- **Found by:** Independent checking of a record under faults.
- **Shows as:** At 4724764 the whole swap of 500 EUR was lost. Since 04aad73 a repeat that misses its minimum asks the next hop, and the drift is the price's move: 0.005 EUR. An outage so short is promised none.
- **Cause:** Forwards are not journalled, so the maker counts the swap at its new price.
- **Tried:** Nothing more. Counting the next hop's word would let it and the sender name any price. Journalling the best rate of the last few seconds would bound that.
- **Test:** `record/quick-maker-restart-loses-swap`, which is expected to fail.
