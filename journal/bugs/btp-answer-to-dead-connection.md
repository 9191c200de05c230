# A BTP client that had reconnected never got its Fulfill

- **Found by:** independent testing of the connectors.
- **Showed as:** The client's side of a connection died unnoticed. It was charged, and heard nothing on its new one.
- **Cause:** What had been written counted as delivered.
- **Fix:** A connection keeps its Fulfills for 35 s. They go to a newer connection too if it breaks, or does not answer a ping within half a second once there is one.
- **Test:** The script.
- **Cost:** A client may get a Fulfill twice. One that closes its connection itself gets none again, since it may then begin its ids afresh.
