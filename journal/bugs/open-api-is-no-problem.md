# An API beyond loopback served tokens in the clear

- **Found by:** Independent testing of the guides.
- **Showed as:** A node's API and a hub's console on 0.0.0.0, with no problem in `status`.
- **Cause:** The listener only logged a warning.
- **Fix:** Neither starts, unless it has TLS or the config says `behind_proxy`. `status` and `reload` report such an edit before the restart. A mirror's port has only metrics, and is left as it was.
- **Test:** `operations/open-api-is-no-problem`.
- **Cost:** Such configs need one more line at the upgrade.
