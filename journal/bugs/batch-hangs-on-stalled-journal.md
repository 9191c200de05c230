# A batch got no answer while the node had no mirror

- **Found by:** independent testing of the API.
- **Showed as:** A single payment got `unavailable` after 30 s, and the same line in a batch got nothing.
- **Cause:** A batch hands its lines straight to the engine, past the watch for a stall that other requests have.
- **Fix:** It has the same watch, and gives each open line `unavailable`.
- **Test:** The script in `tests/bugs`.
- **Cost:** An open batch asks for the journal's status every 7.5 s.
