# A relay that restarted with its clock ahead refused a large repeat, and lost it

- **Found by:** independent testing of the fix to `crashes-add-up-past-the-bound`, which made it.
- **Showed as:** Back within a second and 20 s ahead, the relay lost 399.96 among honest nodes.
- **Cause:** By that clock the bundle's record was too old to be taken over, so the repeat needed room beside its own doubt.
- **Fix:** Such a repeat goes on with a deadline of zero. The next hop can answer for the first copy and begin nothing, so it needs no room.
- **Test:** The script.
- **Cost:** None. With a clock far behind after a long outage, a Reject can still clear a doubt that should stand.
