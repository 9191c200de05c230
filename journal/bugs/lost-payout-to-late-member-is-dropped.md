# A lost payout to a member that joined after the snapshot was given up

- **Found by:** Independent testing of the fix that sends lost payouts again.
- **Showed as:** The payout stayed `paid`, its payee never got it, and the payer's node listed the money as too much.
- **Cause:** The node sent it again before the hub's operator had opened the payee's account again, and took the refusal as final.
- **Fix:** A lost payout that is refused stays owed, apart from its customer's queue, and is tried every 3 s.
- **Test:** `settlement/lost-payout-to-late-member-is-dropped`, and `funding/tests/lost_lines.rs`.
- **Cost:** It counts as pending until the account is opened, which a deposit of 0 does.
