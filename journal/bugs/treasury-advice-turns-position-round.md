# Following the treasury's advice turned a position round

- **Found by:** Independent testing of the desk and the treasury.
- **Showed as:** From 799 EUR short to 719 EUR long, at 7ee4699c.
- **Cause:** A deposit and a hedge each took the same position off.
- **Fix:** That of [the earlier entry](treasury-may-overshoot.md): a hedge under a warning's key counts the money that has moved since.
- **Test:** `flights/treasury-advice-turns-position-round`.
- **Cost:** None.
