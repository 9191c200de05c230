# After a quick restart a relay refused a bundle that its next hop had counted

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Showed as:** With all honest, the relay lost 219.98 and blamed the sender.
- **Cause:** Rule 6 wanted fresh room for the repeat of a bundle that was not listed, on top of the ceiling that already stood for it.
- **Fix:** A repeat that finds no room only asks for the first copy's answer. [A later fix](question-outlives-its-relay.md) limits that to what the last run can have had in flight.
- **Test:** `tests/bugs/peers/restart-refuses-counted-bundle.py`.
- **Cost:** Such a repeat that had never left is refused, and its sender tries again.
