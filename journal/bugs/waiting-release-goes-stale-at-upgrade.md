# A release that waits for approval goes stale at the upgrade if its payment has a memo

- **Found by:** Independent testing of the fixes to remittances.
- **Trigger:** The release waits at 7ee4699c, and is approved after the upgrade.
- **Cause:** `particulars` (oversight/needs.rs) fills `Meaning::personal`, which approval.rs compares with the stored, empty one.
- **Brought by a fix:** Yes, 4b458841.
- **Fix:** None has been tried.
- **Test:** `remittances/waiting-release-goes-stale-at-upgrade`, which is expected to fail.
