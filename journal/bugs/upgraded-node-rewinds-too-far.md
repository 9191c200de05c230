# A node that was upgraded to rejoin its hub credited its deposits again

- **Found by:** independent testing of the fix that lets nodes rejoin a hub. That fix made it.
- **Showed as:** 20,050 for deposits of 10,050, at a hub whose clock had been set back.
- **Cause:** Without a mark, the time of the node's last line stood for its run. That line seemed older than the run that had booked it.
- **Fix:** Without a mark, no line counts as lost unless it is also later than the last that the node read.
- **Test:** The script.
- **Cost:** For such a node, a clock that went back between two of its lines can still mislead the search.
