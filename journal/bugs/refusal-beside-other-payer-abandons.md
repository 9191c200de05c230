# Another payer's cent turned a plain refusal into a doubt

- **Found by:** Independent testing of the fixes to outside payments and flights.
- **Showed as:** A T04 left 20 in doubt, with "the answer to a packet was lost", though none was.
- **Cause:** The rule for doubts believed a refusal only beside an unchanged total, even on details that others may use.
- **Fix:** On such details, growth under the packet's minimum cannot be the packet, so the refusal stands. A doubt that follows a refusal now says so.
- **Test:** `outside/refusal-beside-other-payer-abandons`.
- **Cost:** If others bring the packet's minimum or more meanwhile, it still waits for the operator. That looks just like a hop that delivered and denied it.
