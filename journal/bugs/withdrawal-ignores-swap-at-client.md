# A withdrawal spent the money of a swap that the maker's own ILP client had

- **Found by:** Independent testing of the record of clients' requests.
- **Showed as:** A converted packet is with a client of the maker, and the operator withdraws the equity that the books show. The client fulfils, and 2,578 KES of customers' money is unbacked.
- **Cause:** The check of a new withdrawal counted only what was in flight on lanes. The check when it leaves counted nothing in flight.
- **Fix:** Both hold back what the maker has promised to swaps, wherever those are going. A withdrawal that only this holds up waits, and is not returned.
- **Test:** `a_withdrawal_waits_for_a_swap_in_flight_that_needs_its_money`, and `settlement/withdrawal-ignores-swap-at-client`.
- **Cost:** None.
