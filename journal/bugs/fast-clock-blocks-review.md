# A payment that a fast clock had dated could not be released or refunded

- **Found by:** a search for stored wall times
- **Showed as:** A payment was left open while the receiver's clock was a day ahead. With the clock right, each decision got "ask again within a minute", for that day.
- **Cause:** The minute was counted from the stored date.
- **Fix:** A date that is more than a minute ahead is not waited for.
- **Test:** `a_review_that_a_fast_clock_dated_is_not_arriving_until_that_date`
- **Cost:** None.
