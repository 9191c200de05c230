# Two decisions on a payroll were recorded as one

- **Found by:** Independent testing of the fixes to requests.
- **Showed as:** A payroll ran out of money, and the rest waited again under its id. Rejecting that left an entry with no sign that a part was paid. Approving it left no action that named the second approver.
- **Cause:** The entry was overwritten, and an id could have only one action.
- **Fix:** The later entry says whose approval it is the rest of. Each approval has its own action, and a repeat has none.
- **Test:** `tests/bugs/requests/second-decision-hides-the-first.py` shows it.
- **Cost:** None.
