# A maker whose machine was suspended converted at an expired price

- **Found by:** Read in the code, in independent testing at scale.
- **Showed as:** Not seen on real processes. In a test, a swap passed an hour after its price expired.
- **Cause:** Expiry was on the monotonic clock alone, which stands still in a suspension.
- **Fix:** A maker's own snapshot, and each second opinion, also ends by the wall clock.
- **Test:** `a_maker_whose_machine_was_suspended_does_not_convert_at_its_old_price`.
- **Cost:** None.
