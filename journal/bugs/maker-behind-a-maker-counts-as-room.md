# A maker that lies behind the route's own maker counts as room

**Still open.**

- **Found by:** independent testing of the latest fixes
- **Shows as:** The only usable maker has room for 100. A payment of 300 begins, and ends partial.
- **Cause:** `routes/reach.rs` joins two separate walks, which may pass the same node, as no path can.
- **Not tried:** Counting only makers for which a whole path is found.
- **Test:** `payments/maker-behind-a-maker-counts-as-room`, which is expected to fail.
