# A drill with a third of its nodes all but stopped failed its audit

- **Found by:** A run of 120 nodes, of which 40 were single-stepped. Its 12 violations were not kept. Provoked again with 36 nodes, of which 12 ran for half a millisecond every 0.3 to 3 s.
- **Showed as:** Nothing, when they crawled for 8 or 40 s: 83% and 48% were delivered, with a clean audit. When they still crawled at the end, 38% was delivered, and the drill said "P6: did not pay out" of the first 20 nodes. No rule about money was broken.
- **Cause:** A drill gives nodes 30 s to pay their customers out, and knows only of faults in its plan. So it is right to name a node that crawls. But it named healthy ones too: those that hung used up the 30 s in one pass, and a node that has just been told to pay out passes only on the next.
- **Fix:** The last pass begins after the 30 s. The same run then has a clean audit, with 47% delivered.
- **Left:** That the first run's violations were of this kind is inferred. Its slowest payments took 57 s, so its nodes were still slow at the end.
