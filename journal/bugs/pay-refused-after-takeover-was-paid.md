# `tallow pay` said that no money moved, for a payment that was paid

- **Found by:** independent testing of the operator's tools.
- **Showed as:** The instances had different admin tokens, and the primary died with a payment pending. The repeat got 401 from the standby, and exited 3.
- **Cause:** A 401 counted as a refusal of the payment, though the node had not looked at its key. The guide allowed different tokens.
- **Fix:** A 401 exits 4 if the command was given a key or a file, or may have sent its request before. `Client` reports an unknown outcome for a 401 on a request that it sent again. The guide asks for the same token in both configs.
- **Test:** `nor_does_a_bad_token_on_a_repeat` in `remote.rs`, and the script.
- **Cost:** A first run with `--key` and a wrong token exits 4, not 3.
- **Rejected:** Accepting each instance's token at every instance. The journal learns of a standby's new token only when it serves, so its old one would work until then.
