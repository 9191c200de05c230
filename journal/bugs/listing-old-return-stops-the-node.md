# Listing an old return stopped the node

- **Found by:** Independent testing of the record of requests.
- **Showed as:** `tallow returns` aborts a node whose store is down.
- **Cause:** The request named none of the rows that it reads.
- **Fix:** It sends for them first, and gets 503 without them.
- **Test:** `tests/bugs/stores/listing-old-return-stops-the-node.py`.
- **Cost:** None.
