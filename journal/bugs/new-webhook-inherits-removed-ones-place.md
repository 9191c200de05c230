# A new webhook began where a removed one had stopped

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A webhook with a removed one's name, and another server, got 1 of 3 credits.
- **Cause:** Nothing deleted a removed webhook's cursor and refused events.
- **Fix:** The engine deletes them in the commit that removes a webhook, and in the one that adds it, which covers those that earlier releases left. The files of format 2 are deleted once the journal has their content.
- **Test:** `tests/bugs/clients/new-webhook-inherits-removed-ones-place.py`.
- **Cost:** Removing a webhook and adding it again no longer pauses it: it begins at its `after`.
