# A stopped hub listed a paid withdrawal

- **Found by:** Independent testing of hubs.
- **Showed as:** A hub that knows that it has gone back still tells a clerk, with exit 0 and no warning, to pay a withdrawal of 300 that was paid and confirmed.
- **Cause:** A hub on old or unproven data served every read.
- **Fix:** It serves only its status, and what nodes need for the proof.
- **Test:** `tests/bugs/hubs/stopped-hub-lists-paid-withdrawal.py`, and `crates/ledger/src/tests/restores.rs`.
- **Cost:** An absent member also stops reads, until `vouch`.
