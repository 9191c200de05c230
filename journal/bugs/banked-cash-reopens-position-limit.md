# Banking a customer's cash worked a maker's position off

- **Found by:** independent testing at scale.
- **Showed as:** A maker sold 699,300 KES on a limit of 100,000.
- **Cause:** The cash was paid in with no name and counted as the maker's own. The credit that had taken the same sum out of its equity counted for nothing.
- **Fix:** Credits in a traded asset are added up, less reversals, and the maker's deposits make up for that sum before they cover a position.
- **Test:** `tests/prices/terms.rs`, and the script.
- **Cost:** A credit that is never banked uses up as much of later deposits, until `clear-position`. Cash that is banked before it is credited opens the limit once, and the next deposit pays for that.
