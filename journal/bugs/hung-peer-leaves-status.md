# Status named a hung peer only until its link closed

- **Found by:** Reading the code behind the browser test "a hung peer…", which failed on a loaded machine.
- **Showed as:** `problems` had the peer from the first second of its silence to the fifth, and was then empty. A page that was slow to poll never showed it.
- **Cause:** Being hung was a property of the connection, and went with it.
- **Fix:** A link remembers that it was closed for silence, until it opens again.
- **Test:** `tests/bugs/operations/hung-peer-leaves-status.py`.
- **Cost:** A peer that vanished without closing its connection is a problem until it is back or removed.
