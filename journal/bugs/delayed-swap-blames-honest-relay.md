# A slow receiver's loss was charged to an honest relay

- **Found by:** Independent testing of the fixes for load.
- **Showed as:** A commit of 7.5 s cost the maker 69.92 EUR on its lane to the relay, and nothing on the receiver's lane.
- **Cause:** After a `Delayed`, each hop chose its own extra time. The maker stopped at 6.5 s, and the relay outwaited it.
- **Fix:** Time is granted from the sender forwards, by `Extended`. No hop adds more than its source did, so a loss stays beside the slow node.
- **Test:** `peers/delayed-swap-blames-honest-relay`.
- **Cost:** A new frame, and a round trip to the sender that must end before the first deadline.
