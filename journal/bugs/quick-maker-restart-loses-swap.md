# A maker that restarted at once lost the price's move on a swap in flight

- **Found by:** Independent checking of a record under faults.
- **Showed as:** At 4724764 the whole swap of 500 EUR was lost. After 04aad73 a repeat that missed its minimum asked the next hop, and the drift was the price's move: 0.005 EUR. An outage so short is promised none.
- **Cause:** Forwards are not journalled, so the maker counted the swap at its new price.
- **Fix:** It journals its best recent rate onto each lane. For a repeat just after a start it believes the next hop's count as far as that rate, and for at most the lane's cap.
- **Turned down:** Believing the next hop outright, which lets it name any price. Sending the repeat at the old rate, which gives a stale price to bundles that had never left.
- **Test:** The script, and `swaps::a_maker_that_repeats_a_conversion_at_a_worse_price_owes_what_it_first_gave_and_no_more`.
- **Cost:** A record whenever that rate rises, and one every 15 s. No swap waits for it, so a crash within that commit still loses the last rise. At a restart a dishonest next hop can get the best rate of half a minute on one cap.
