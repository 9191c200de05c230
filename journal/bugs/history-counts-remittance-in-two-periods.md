# `export history` counted a remittance in two periods

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A remittance of 20 was sent in one period and paid out in the next, and both exports had all of it.
- **Cause:** A period took every entry that had any version written in it.
- **Fix:** The export asks with `only_new`, which leaves out an entry that has a version before the period. So an entry's period never changes. The API's default stays, since programs use `since` to ask what has changed. Filtering by an entry's own time would lose a payment that began before a border and ended after it.
- **Test:** `tests/bugs/clients/history-counts-remittance-in-two-periods.py`.
- **Cost:** One more lookup for each version of a listed entry. A node of 7ee4699c refuses this command's export of a period.
