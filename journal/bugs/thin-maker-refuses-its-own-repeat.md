# A maker with little money refused the repeat of its own swap, and lost it

- **Found by:** Independent checking of a record under faults.
- **Showed as:** A restart of 0.2 s cost a maker with 150 EUR the whole of a swap of 100. Both earlier releases held.
- **Cause:** What the next hop had counted was left out of the maker's own money, and the repeat was converted as a new swap that needed the same sum again.
- **Fix:** The same as for [a maker with no price](restarted-maker-without-price-loses-swaps.md): it asks the next hop.
- **Test:** `makers/thin-maker-refuses-its-own-repeat`.
- **Cost:** The same.
