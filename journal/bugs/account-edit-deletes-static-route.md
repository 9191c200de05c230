# Taking `accept_routes` away deleted the operator's own route

- **Found by:** independent testing of the clients.
- **Showed as:** Payments got "no route covers", though the connector had never announced anything.
- **Cause:** [An earlier fix](revoked-route-stays.md) could not tell a learned route from one that a command had added.
- **Fix:** The journal notes which routes were learned, and only those go. One from an earlier release counts as learned once its connector announces it.
- **Test:** `connectors/account-edit-deletes-static-route`.
- **Cost:** One more record for each change of a route.
