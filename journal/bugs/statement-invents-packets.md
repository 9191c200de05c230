# A statement that ended just ahead of the clock had a false line of packets

- **Found by:** independent testing of the business features
- **Showed as:** One in ten had a closing balance that held a later credit, and a `packets` line for the gap.
- **Cause:** The live balance was used if the period was open when the request began, though it had ended by the time the engine answered.
- **Fix:** The clock is read again after the answer.
- **Test:** `tests/bugs/business/statement-invents-packets.py`
- **Cost:** None.
