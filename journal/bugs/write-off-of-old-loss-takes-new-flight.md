# Writing off an old loss took a newer payment

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** 100 stayed reserved as `lost`, though the first hop rejected it.
- **Cause:** A write-off judged flights by the lane's loss.
- **Fix:** [It ends no flight](write-off-blames-wrong-client.md).
- **Test:** `flights/write-off-of-old-loss-takes-new-flight`.
- **Cost:** None.
