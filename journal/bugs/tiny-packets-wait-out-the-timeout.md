# A payment with a tiny `packet` waited its timeout, and blamed the route

- **Found by:** Independent testing under overload.
- **Showed as:** With no minimum and packets under 0.00000004, it failed with T04 after 30 s.
- **Cause:** A piece too small to show a rate always counted as a lack of room, which may pass.
- **Fix:** If the size of its packets cut the piece, the payment fails at once with F00, and says what to change.
- **Test:** `load/tiny-packets-wait-out-the-timeout`.
- **Cost:** None.
