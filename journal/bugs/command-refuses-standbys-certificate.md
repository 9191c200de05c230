# A command could not follow a takeover to an instance with its own certificate

- **Found by:** Independent testing of the guides.
- **Showed as:** "no instance serves", while one did.
- **Cause:** The config's certificate took the place of the system's authorities, for every URL.
- **Fix:** It is trusted beside them. `--ca` still trusts nothing else.
- **Test:** `operations/command-refuses-standbys-certificate`.
- **Cost:** None.
