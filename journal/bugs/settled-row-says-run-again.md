# A file with a settled row said to run it again for ever

- **Found by:** independent testing of the clients, by reading the code.
- **Showed as:** After a row was abandoned and written off, each run ended with "run the same command again to learn the rest".
- **Cause:** The advice went by the exit code alone, which is the same for a payment that may yet end and for one that the operator has settled.
- **Fix:** If only settled rows are unknown, the command says that no run will change them, and to ask their receivers.
- **Test:** `tests/bugs/business/settled-row-says-run-again.py`.
- **Cost:** None.
- **Tried first:** On paper: another exit code. It stays 4, as for `tallow payment --write-off`: the money may have arrived, and 3 or 5 would invite a second payment.
