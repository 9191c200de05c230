# A payout that its payee sent back passed the ceiling, or credited a closed account

- **Found by:** independent testing with hostile peers.
- **Showed as:** An account with a ceiling of 100 had 200, and a closed one had 100.
- **Cause:** The money was given back with no check, at a moment that the payee chose. Nor was the hub compared: a return at one hub could undo a payout at another.
- **Fix:** Without room it is held as a review. Every release now needs an open account with room. The return must be in the payout's method.
- **Test:** `screening.rs` of the engine's rig, and the script.
- **Cost:** The operator must release it. A pending payout that the hub refuses still goes back whatever the ceiling.
- **Tried first:** Sending it back to the payee would make a customer's money the payee's capital, so that was not built.
