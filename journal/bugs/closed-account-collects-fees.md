# A closed account went on collecting fees, and could be opened with a ceiling that they passed

- **Found by:** Independent testing of the business features.
- **Showed as:** A closed account had 5.00 USD of fees. Another was opened anew with a ceiling of 1, and then had 5.00.
- **Cause:** No rule kept a collector from being closed, and the rule on ceilings looked only at names that had books.
- **Fix:** One list of the accounts whose fees go to a name, by a schedule or by a pending payment. While it is not empty, the name cannot be closed or given a ceiling.
- **Test:** `tests/bugs/business/closed-account-collects-fees.py`, and `selling::a_collector_stays_open_while_a_fee_can_reach_it`.
- **Cost:** A closing that used to pass is refused. A collector that an earlier release closed goes on collecting until its fee is removed; `--reopen` reaches the money.
