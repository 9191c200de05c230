# An address with no port stopped the upgraded node

- **Found by:** independent testing of the operator's tools.
- **Showed as:** The config named a peer that dials in as `bob.example`. The second release ran on it, and the new one exited.
- **Cause:** [The check of addresses](address-without-port-accepted.md) looked at the whole file, and at every change of such a peer.
- **Fix:** A peer's or hub's address is checked only when it is new, like the other rules that an earlier release lacked. The changelog has a row for the addresses under `[process]`.
- **Test:** The script in `tests/bugs`.
- **Cost:** The refusal names the peer or hub, and not the line.
