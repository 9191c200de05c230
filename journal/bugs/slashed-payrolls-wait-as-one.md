# Slashed payrolls wait as one

- **Found by:** Independent testing of clients.
- **Showed as:** Payrolls under `--key 2027/05` and `--key 2027/06` waited as one request, so one decision rejected or paid both.
- **Cause:** The node took a file's name to end at the key's first slash.
- **Fix:** The name is the longest start of the key under which a run has recorded a fingerprint, and else as before. The last slash would have split a file whose rows' keys have slashes. A row's file is no longer part of what must read the same at its approval, so rows that waited before the upgrade do not go stale.
- **Test:** `clients/slashed-payrolls-wait-as-one`, and the control of `clients/payroll-with-no-key-waits-row-by-row`.
- **Cost:** Under a policy, one lookup for each further slash in a key.
