# Erased paid row is called refused

- **Found by:** Independent testing of clients.
- **Showed as:** After `erase`, a paid row with a corrected memo was `Refused`, with exit 3.
- **Cause:** `check_same` took the payee `(erased)` for another person.
- **Fix:** An erased payee matches any, as it does at the node.
- **Test:** `clients/erased-paid-row-is-called-refused`.
- **Cost:** After an erasure, the same key, address and amount for another payee reads as paid.
