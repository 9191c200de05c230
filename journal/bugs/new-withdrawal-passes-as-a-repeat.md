# A new withdrawal passed as a repeat

- **Found by:** Independent testing of hubs.
- **Showed as:** A member withdraws the 900 of its lost payout as a repeat. Its payee then lists nothing, with 900 unbacked.
- **Cause:** The payee counted on whatever a payer listed, without end.
- **Fix:** The hub tells the payee how much the payer has withdrawn as repeats, and the payee does not count on that much. After the finish it counts on nothing. `status` shows what it does count on. The hub cannot tell a false repeat from a true one, so it still takes it, with its warning.
- **Test:** `tests/bugs/hubs/new-withdrawal-passes-as-a-repeat.py`.
- **Cost:** While an honest payer waits for a lost deposit, its payee may list up to what it has withdrawn.
