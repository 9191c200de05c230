# A newcomer with a closed connector's name got its unpaid packets

- **Found by:** independent testing of the fixes to deliveries
- **Showed as:** A connector that had carried only unpaid packets was closed. A new account took its name, and was reimbursed for them.
- **Cause:** A name could be taken again if it had never held money.
- **Fix:** Every closed name is remembered, and needs `reopen`: see [closed-name-hands-over-invoices](closed-name-hands-over-invoices.md).
- **Test:** `tests/bugs/connectors/closed-name-inherits-unpaid-packets.py`
- **Cost:** None.
