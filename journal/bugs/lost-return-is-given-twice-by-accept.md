# The guide gave a part of a lost return twice

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** The operator credited a lost return and ran `--accept 0`, as the guide said. The customer also got the part that the backup had.
- **Cause:** The guide took `--accept 0` to give nothing, but it gives what has come back.
- **Fix:** The guide has the operator accept first, and credit the rest. A credit names no payment, so the node cannot set it off. The script follows the new steps.
- **Test:** `tests/bugs/restores/lost-return-is-given-twice-by-accept.py`.
- **Cost:** None.
