# A payment fails because "another route was tried"

**How it ended:** Fixed.

- **Found by:** `scale/thin-capital-stays-busy`, after a change of the frames had moved its run.
- **Shows as:** Two payments that full lanes had refused for 30 s ended with R00, "the route was late, so another was tried".
- **Cause:** A payment's failure is its last setback. Their last was the node's own decision to send a second copy, which then never got its turn.
- **Fix:** Such a payment ends with the last temporary refusal in its log. If it met none, R00 is true and stays.
- **Not chosen:** To keep the earlier failure at the overtaking. While the payment is pending, the late route is the news.
- **Test:** That script.
