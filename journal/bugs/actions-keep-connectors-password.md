# A password in a refused URL stayed in the actions

- **Found by:** independent testing of the clients
- **Showed as:** The read-only token saw a connector's password in `GET /v1/actions`.
- **Cause:** Secrets were hidden only by the name of their field.
- **Fix:** Any URL with a `@` or a `?` is hidden too, and so are secrets in lists.
- **Test:** `tests/bugs/business/actions-keep-connectors-password.py`
- **Cost:** None.
