# A lost remittance that its receiver kept was awaited for ever

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A backup had half of a remittance. The operator returned that half, and nothing left, since the sender wanted all. The review came back for all of it, and the operator returned that to an address of its own. The sender showed `waiting` and `coming_back` for ever.
- **Cause:** The begun return answered `OnlyPieces`, so the sender expected the money without a signed status. It then dropped every status that does not go back, the new `credited` too.
- **Fix:** A signed `credited` that answers the sender's own note ends that wait, if the last status was `waiting` and nothing has come back. A status that the receiver sends unasked is still dropped, since the answer would be leave to pay it out.
- **Test:** `restores/kept-lost-remittance-is-awaited-for-ever`, and `restores/half-lost-remittance-ends-one-way --kept`.
- **Cost:** None.
- **Limits:** A sender that has had a part back, or has given up with `--accept 0`, keeps `waiting`. That is from the code, and was not run.
- **Run, and not changed:** If the operator returns only the known pieces to an address of its own, the receiver signs `credited` for the whole. The rest stays in its equity, and `deposit --lost` still credits all. The guide gives that step the meaning "credited or paid out", and to sign nothing would leave one that was paid out in cash waiting for ever.
