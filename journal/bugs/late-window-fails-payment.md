# A window that opened late failed the payment

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** F07 at once, and the key was spent.
- **Cause:** A decline for want of room was final.
- **Fix:** The node backs off and tries until the timeout, unless the receiver closes. A packet is cut to the advertised room.
- **Test:** `a_window_that_opens_late_is_waited_for_until_the_timeout`, and the real receiver in `tests/interop/stream.test.js`.
- **Cost:** A payment to a receiver that stays full ends only at its timeout.
