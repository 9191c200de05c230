# `init-standby` opened the standby's API on every interface

- **Found by:** independent testing of the faults that the journal had admitted.
- **Showed as:** A primary with its API on a private interface got a standby on 0.0.0.0, and a plain URL of it in `other_urls`.
- **Cause:** Any address but loopback was taken for a public one.
- **Fix:** The standby's API is on every interface only if the primary's is. Otherwise it is on loopback, and the command says what to edit.
- **Test:** The script in `tests/bugs`.
- **Cost:** None.
