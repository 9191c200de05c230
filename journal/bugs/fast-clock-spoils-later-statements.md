# One line with a date far ahead hid later lines from statements

- **Found by:** a reading of the journal's admitted faults
- **Showed as:** After one credit with the clock a year ahead, another account's statement up to an hour from now had 1 line of 4.
- **Cause:** A period ended at the first row of anyone that was dated after it.
- **Fix:** The index notes where the clock stepped back. A date is sought in each stretch between two steps, and the place that leaves least on the wrong side is taken. Rows dated in the future count for nothing.
- **Test:** `rows_of_a_wrong_clock_hide_no_others`
- **Cost:** Up to 64 steps in the index's manifest.
- **Tried first:** Trusting the latest rows over earlier ones mends a fast clock, but one row dated 1970 would then move all history there.
