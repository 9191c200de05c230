# A waiting payment's repeat got `key_reused`

- **Found by:** Independent testing of connectors.
- **Showed as:** The very same request got 409 once part of its bill had been paid.
- **Cause:** The repeat asked the wallet again, and what was due then was compared too.
- **Fix:** [One lookup](../life-of-a-key.md) comes before the wallet is asked, and compares only the callers' words.
- **Test:** `tests/bugs/requests/waiting-payments-repeat-is-key-reused.py` shows it.
- **Cost:** None.
