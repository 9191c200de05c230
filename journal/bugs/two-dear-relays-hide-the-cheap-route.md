# Two dear relays hid the cheap route

- **Found by:** Independent study of the simulator's failing seeds.
- **Showed as:** A final F04 for fees of 2%, though a route of 0.02% was up.
- **Cause:** Each lane of the cheap path had been part of a refused one, so tolls kept it from being offered.
- **Fix:** Before a search gives up, it offers the path that is cheapest with no tolls at all.
- **Test:** `flights/two-dear-relays-hide-the-cheap-route`.
- **Cost:** None.
- **Still so:** That path counts 0.05% for each hop, so a longer one can be cheaper by that much.
