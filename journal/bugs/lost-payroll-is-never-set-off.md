# A lost payroll was never set off

- **Found by:** Independent testing of hubs.
- **Showed as:** After a hub's restore, two solvent members wait for each other for good if one has 1,250 lost payouts.
- **Cause:** A node listed only its first 1,024, and a payee heard of no more.
- **Fix:** Lists and answers have up to 20 pages, which is more than a node's limit on pending payouts. A payee may get that many at once, and then no such excess until it has had time to read them. The hub looks each key up when it is listed, and not at each settling.
- **Test:** `tests/bugs/hubs/lost-payroll-is-never-set-off.py`.
- **Cost:** Up to 8 MB for a member's list at a restored hub.
