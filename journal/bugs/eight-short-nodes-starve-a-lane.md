# With eight nodes short at once, a lane waits over 10 s for money

**Still open.**

- **Found by:** Independent testing at scale.
- **Shows as:** A wait of 11 to 14 s, against 3. With operators' own sizing, Jain's index is 0.60.
- **Cause:** The starved lanes that were looked at had no income, and got no grant. The low index may be the measure's fault: it counts demand up to the hold limit, where lanes sit at their share of the capital.
- **Tried:** Nothing beyond the fixes to the short account.
- **Test:** `scale/eight-short-nodes-starve-a-lane`, which is expected to fail.
