# A payment that had sent nothing could show `delivered` above zero

- **Found by:** Independent testing as a dishonest peer, as a lead.
- **Showed as:** A `failed` payment showed what its receiver had made up.
- **Cause:** The receiver's total was copied even when it said that it had taken nothing.
- **Fix:** Such a total is ignored.
- **Test:** `nothing_has_arrived_of_nothing`.
- **Cost:** None.
