# Erase calls paid out remittance open

- **Found by:** Independent testing of clients.
- **Showed as:** `erase` called a remittance open that was paid out while its sender was down for over a day.
- **Cause:** `check_decided` took a stored `waiting` or `taken` as current.
- **Fix:** It asks the receiver about each undecided one, and says "open" only on its answer.
- **Test:** `remittances/erase-calls-paid-out-remittance-open`.
- **Cost:** With the receiver down, the refusal takes 15 seconds and names no remittance.
