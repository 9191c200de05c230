# A clock that was behind moved rightly dated lines into an earlier statement

- **Found by:** independent testing of earlier fixes
- **Showed as:** After ten credits with the clock two days behind, another account's three earlier credits left their period for good.
- **Cause:** The [fix for a fast clock](fast-clock-spoils-later-statements.md) let rows vote by their bytes, so many wrong ones outvoted a few right ones.
- **Fix:** The index also notes leaps forward. A step back that is undone by a leap as long was the clock's mistake, and the rows between have no vote. If an earlier leap explains it in less time, that is believed.
- **Test:** `rows_of_a_wrong_clock_hide_no_others`, with 20,000 rows behind
- **Cost:** Up to 64 leaps in the index's manifest. A clock that is put right in several steps still leaves it to the vote.
