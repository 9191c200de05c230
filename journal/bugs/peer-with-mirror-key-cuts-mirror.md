# A peer with a mirror's key cut the node off from that mirror

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** After the mirror's next restart, the node dialled the peer's address for it, and paid nothing.
- **Cause:** The journal and the engine share one dialler, which keeps one address for each key.
- **Fix:** The API refuses a peer or hub with the key of a mirror or spare, and the config those and a gateway's.
- **Test:** `what_could_never_be_dialled_or_sign_is_a_fault_of_its_line` in the server's tests, and the script in `tests/bugs`.
- **Cost:** None.
