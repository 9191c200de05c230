# A clean stop dropped a connector's Fulfill

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** The connector was charged. Its server refused the first callback, and got no second.
- **Cause:** The stop did not count callbacks, and gave them 50 ms.
- **Fix:** It waits for Fulfills that are still being posted, within its 16 s.
- **Test:** The script.
- **Cost:** A stop or a handover takes up to 16 s if a callback's server is down. A Fulfill that it has not taken by then is lost.
