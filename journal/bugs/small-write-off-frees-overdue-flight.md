# A write-off of 1 freed an overdue flight of 100

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** The node bore the 99 that the next hop captured afterwards.
- **Cause:** A write-off judged flights by the lane's loss.
- **Fix:** [It ends no flight](write-off-blames-wrong-client.md).
- **Test:** `flights/small-write-off-frees-overdue-flight`.
- **Cost:** None.
