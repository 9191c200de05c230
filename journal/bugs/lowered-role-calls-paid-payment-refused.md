# Lowered role calls paid payment refused

- **Found by:** Independent testing of clients.
- **Showed as:** A paid payment and a paid payroll were repeated by a token that had lost the role `payments`. Both exited with 3, as if no money had moved.
- **Cause:** The node checked the role before the key, and the command took that refusal for a word on the key.
- **Fix:** The refusal says if the key has been used, and the command then exits with 4, as for a revoked token. A file that has been run before no longer offers its fingerprint again, which took the role. A new key still gets 3.
- **Tried first:** The same for a key that only waits or was rejected. No money has moved under such a key, and `journal/restore-strands-what-peers-paid` rightly demands 3.
- **Test:** `clients/lowered-role-calls-paid-payment-refused`.
- **Cost:** The optional field `error.key_used`. A hub's orders were not examined.
