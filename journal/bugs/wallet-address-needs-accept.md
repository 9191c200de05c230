# A wallet address answered only a client that asked for JSON by name

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** The Rust and Go clients of Open Payments got SPSP's fields alone.
- **Cause:** SPSP was the answer to any other `Accept`.
- **Fix:** Both sets of fields are given, unless the request names SPSP.
- **Test:** `tests/bugs/connectors/wallet-address-needs-accept.py`.
- **Cost:** None. The Rust client's signatures break RFC 9421, and are still refused.
