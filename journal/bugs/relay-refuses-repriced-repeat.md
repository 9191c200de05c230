# A relay did not know a repriced repeat, and lost the whole swap

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** A maker and the relay after it restarted together in half a second, and the price moved by 0.001%. The relay lost all 399.52 EUR of a swap in flight. The second release lost only the move.
- **Cause:** Rule 6 matched a repeat to its listed copy by the amount too. The copy's own doubt then left no room for what looked like a second bundle, so the next hop was never asked.
- **Fix:** A repeat with a listed copy's id is given that copy's amount, and only asks. The maker learns that amount from the Fulfill, as it does when the relay has not restarted.
- **Test:** `record/relay-refuses-repriced-repeat`.
- **Cost:** If the first copy never arrived, the sender tries again.
- **Rejected:** To match by id alone. A peer could then clear a doubt of 400 with a repeat of 1.
- **Left:** For a bundle under a ceiling the relay has no record of the amount, so it bears a fall of the price.
