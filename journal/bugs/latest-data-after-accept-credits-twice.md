# Data that was put back after its loss had been accepted was credited twice

- **Found by:** independent testing of the fix that lets nodes rejoin a hub. That fix made it.
- **Showed as:** A customer had 10,100 for deposits of 100 and 5,000.
- **Cause:** The node had gone back in its statement, and the hub took its mark for one from an abandoned snapshot.
- **Fix:** A mark names the last acceptance. Data that it gave up stops, and is never called sound to that node. A key with no account gets a mark too.
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** An acceptance is final. If the data that accepted is lost and only the data that it gave up is left, nodes that rejoined must retire the hub.
