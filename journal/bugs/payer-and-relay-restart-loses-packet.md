# A relay lost an outside packet when it restarted together with the payer

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Showed as:** The customer was charged 50, the payer's node kept it, and the relay had paid the next hop.
- **Cause:** Since fast-standby-clock-pays-twice, the repeat of such a packet only asks. A relay that had restarted knew nothing of it, and refused it for want of time.
- **Fix:** For 15 s after its start, a relay passes such a question on, and waits a margin longer than the next hop will.
- **Test:** `tests/bugs/peers/payer-and-relay-restart-loses-packet.py`.
- **Cost:** None.
