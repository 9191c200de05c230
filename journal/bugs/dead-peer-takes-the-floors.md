# One payment to a peer that had just hung moved the other lanes' floors into its hold

- **Found by:** independent testing of settlement.
- **Showed as:** Three live lanes were left with 10.00 each for good, of floors of 62.50.
- **Cause:** What a customer was refused came before the floors, with no sign that the peer was alive.
- **Fix:** The peer is pinged at such a refusal, and the claim takes no floor until it answers.
- **Test:** The script.
- **Cost:** A round trip. A peer that answers and then dies, or steals, can still keep the floors.
- **Tried first:** Putting the floors first would refuse payments that are within the capital and the caps.
