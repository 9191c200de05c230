# A loss that never was excused a later one

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** With no fault, on a line of 2 Mbit/s, a neighbour with a bound of 20 made the relay lose 27.76, which showed as 0.24.
- **Cause:** The next hop's `Capturing` overtook Fulfills that waited for the line, so a trial saw a loss that was none. It marked all of that as judged, though only cents were in doubt, and the next real loss was not new.
- **Fix:** A trial marks as judged only what the hub shows, or what it has blamed on a doubt.
- **Rejected:** To keep `Capturing` behind the waiting Fulfills: the hub's report of the capture overtakes them too.
- **Was left:** Such a false loss can still be blamed on an honest peer that has doubts on that lane just then. That was read in the code, and not run.
- **Ended by:** [Flights](../flights.md). A peer is blamed only for its own flights that were fulfilled late, and no capture plays a part. `peers/late-crumbs-put-off-honest-trial --in-time` holds an honest peer to no blame under such captures, but could not provoke any on the third release. `blame::a_capture_that_overtakes_its_fulfills_gets_no_peer_blamed_whose_flights_outlasted_a_crash` makes the false loss certain.
- **Test:** `peers/overtaking-capture-buys-acquittal`.
- **Cost:** A loss of the relay's own that traffic still hides at a trial can be blamed on the doubts of the next.
