# A typed `120,50` before a `deliver` column delivers 50

**Still open.**

- **Found by:** independent testing of the clients
- **Shows as:** Under `key,to,asset,amount,deliver`, the row `wage-ann,ADDRESS,USD,120,50` delivers 50, and the command exits with 0.
- **Cause:** The row has as many cells as the header, and is byte for byte what a spreadsheet saves for "at most 120, deliver 50".
- **Not fixed, because:** No rule can tell the two apart. To refuse both would refuse every saved file with small whole amounts, since a spreadsheet drops the `.00` that would mend it.
- **Test:** `tests/bugs/business/decimal-comma-becomes-deliver.py`
