# A failed withdrawal brought back a position that another had taken out

- **Found by:** Independent testing of [the fix for failed withdrawals](failed-withdrawal-reopens-position-limit.md).
- **Showed as:** A maker that was long 900 USD withdrew 900 twice, and the hub failed the first. It was long 900 again, and refused a swap.
- **Cause:** The return undid the first withdrawal's work. The second had found no position, and counted for nothing.
- **Fix:** What has left since, and found nothing to do, takes that work over. The node records how much, and undoes it if that money comes back too.
- **Test:** `flights/replaced-withdrawal-revives-position` and `what_withdrawals_have_done_depends_only_on_what_stays_out`.
- **Cost:** One more stored field. Only what left since the last withdrawal that did any work can take over, so a position can still show too high.
