# A mirror that restarts before the primary has noticed a silent mirror and a lost standby stops commits

**How it ended:** Ended by [one quorum rule](../voters.md): four mirrors go on. Three rightly wait, and say for what.

- **Found by:** Review of [the earlier fix](lost-mirror-restart-and-cut-standby-stop-commits.md).
- **Shows as:** The standby is down, one of three mirrors falls silent, and 1 s later another restarts. Nothing is confirmed (watched for 35 s), and the spare does not step in. A restart 13 s later does no harm.
- **Cause:** A restarted mirror is doubted until every other mirror, or every standby, vouches for the epoch. The silent mirror had not been written off yet, which takes up to 10 s.
- **Why it stayed:** [No rule can allow it](../copies.md#what-no-rule-can-do) and also let the standby take over.
- **Checked again:** The standby may only be cut off, and have taken over with the silent mirror and the restarted one, which was then put back. The primary, the third mirror and the spare see the same either way.
  Each way out refuses a takeover that works today: one that needs all three mirrors once a standby has been away, or one that needs the spare too. Writing a mirror off sooner only shortens the 10 s.
- **Failed attempt:** Letting the third mirror's word do for the restarted one. In `a_standby_that_has_served_does_not_vouch_for_the_primary_before_it`, two primaries then confirm different records under one number.
- **Test:** `journal/early-mirror-restart-stops-commits`.
