# A hub that was put back forgot decisions unnoticed

- **Found by:** Independent testing of hubs.
- **Showed as:** A hub that is put back to a snapshot serves with no warning though its only member has called, lists a paid withdrawal of 300 to be paid again, and books a deposit of 5,000 by a revoked token.
- **Cause:** Marks counted only money, and went only to members whose accounts had changed.
- **Fix:** A mark comes with a sealed count of decisions. Every connected member gets it within 2 s, and journals it.
- **Test:** `tests/bugs/hubs/put-back-hub-forgets-decisions-unnoticed.py`.
- **Cost:** An idle member of a busy hub commits once in 2 s.
