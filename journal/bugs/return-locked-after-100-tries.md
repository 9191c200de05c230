# After 100 failed tries a return could never be run again

- **Found by:** independent testing of the business features
- **Showed as:** The 101st got 400, and nothing else can move money out of `_node`.
- **Cause:** Each request walked through all earlier tries, so their number had a limit.
- **Fix:** A row keeps the number of a recent try and what those before it sent, so the walk is short and needs no limit.
- **Test:** `a_return_can_be_tried_any_number_of_times`
- **Cost:** One row of history for each try after the second.
