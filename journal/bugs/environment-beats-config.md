# `TALLOW_API` beat an explicit `--config`, so another node's money was paid

- **Found by:** independent testing of the faults that the journal had admitted.
- **Showed as:** `tallow pay --config a/tallow.toml` paid from node b.
- **Cause:** The command preferred an API and a token to a config, wherever each came from.
- **Fix:** A config on the command line wins over `TALLOW_API`, and over the token and certificate that the environment has for it.
- **Test:** The script in `tests/bugs`.
- **Cost:** None.
