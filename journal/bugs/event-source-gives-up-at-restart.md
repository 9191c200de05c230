# A standard event-stream client stopped for good while the node was starting

- **Found by:** independent testing against other projects' bug reports
- **Showed as:** npm's `eventsource` reconnected during a slow start, got 503, and closed.
- **Cause:** That standard never reconnects after a status other than 200.
- **Fix:** A node that is starting answers 200 with a `retry:` line and ends the stream. A standby still answers 503, by which clients find the primary.
- **Test:** `tests/bugs/operations/event-source-gives-up-at-restart.py`
- **Cost:** None.
