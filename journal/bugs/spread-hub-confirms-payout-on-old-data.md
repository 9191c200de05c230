# A hub on several machines paid on old data

- **Found by:** Independent testing of hubs.
- **Showed as:** A hub whose 3 voters are on several machines pays a payout of 10 on an old snapshot while one node is away, and with its latest data back 2 of its 3 members are shut out.
- **Cause:** Only the member whose account had changed could prove the loss.
- **Fix:** Every connected member gets the mark. A loss of the last 2 s, or one that only absent members saw, can still pass.
- **Test:** `tests/bugs/hubs/spread-hub-confirms-payout-on-old-data.py`.
- **Cost:** None.
