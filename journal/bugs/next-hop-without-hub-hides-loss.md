# A next hop that could not reach its hub hid what a neighbour's packets had cost

- **Found by:** A review of the assumptions in the page on the bound, one of which excused it.
- **Showed as:** In the simulator, eight crashes cost a relay 120 on an honest lane, through a neighbour with a cap of 40.
- **Cause:** The relay heard the hub, saw no capture, and cleared its doubts. The next hop sent `Capturing` only with an order to the hub.
- **Fix:** Once a capture is 2 s overdue its total is sent all the same, and again when the lane has earned more or its link has opened.
- **Test:** `blame::a_next_hop_that_cannot_reach_the_hub_hides_no_loss`.
- **Cost:** In a hub's outage, at most one small frame in 2 s on each lane with earnings to capture. An idle node still sleeps. A next hop of the second release still says nothing.
