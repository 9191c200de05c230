# A node on a slow line never read its deposits

- **Found by:** Independent testing of hubs.
- **Showed as:** A node on a line of 128 kbit/s to its hub credits 0 of 1,100 deposits in 60 s, though they take the line 8 s, and 300 are credited at once.
- **Cause:** It hung up after 5 s, and asked for the same page again.
- **Fix:** Each timeout on a page or a subscription doubles the wait, up to 160 s. A smaller page would have needed a new hub, and would not have helped a subscription.
- **Test:** `tests/bugs/hubs/slow-line-never-reads-deposits.py`.
- **Cost:** Orders wait behind such a page, and on that connection a hung hub is dialled afresh later.
