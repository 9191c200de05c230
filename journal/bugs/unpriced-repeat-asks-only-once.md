# A maker with no price spent its one question on a relay that could not answer

- **Found by:** Independent testing of the latest fixes.
- **Showed as:** A maker and the relay after it were down for 0.1 s with four swaps of 100 in flight on a cap of 500. The maker's next price came 8 s later, and the relay lost 199.76 EUR.
- **Cause:** A repeat [with no room](question-doubles-a-crashs-ceiling.md) asks only the next hop, and one [with no price](restarted-maker-without-price-loses-swaps.md) asks all the way. Each asks once, and they shared one note of that. So when room had come, the second question never left.
- **Fix:** A repeat may ask once for each reason.
- **Test:** The script.
- **Cost:** At most one more question for each repeat.
