# `--state` refused states that invoices and reviews show

- **Found by:** independent testing of the clients.
- **Showed as:** `closed`, `processing` and `returning` were wrong usage.
- **Cause:** The filter groups the states of all kinds, and knew only `paid` as another name for a group.
- **Fix:** The three name their groups too, in the command and the API.
- **Test:** `tests/bugs/business/state-filter-refuses-shown-states.py`.
- **Cost:** As with `paid`, a search without a kind finds the whole group.
