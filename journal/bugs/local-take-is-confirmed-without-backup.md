# With the store down, a take was confirmed that nobody else knew of

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A remittance from the same node was taken, and after a restore its sender had the 100 back.
- **Cause:** The end of an untold status passed for a record off the site. It also ends when the sender is this node or calls it false, and after a day.
- **Fix:** The take waits for another node to answer that it has the status. A repeat asks again.
- **Test:** `restores/local-take-is-confirmed-without-backup`.
- **Cost:** A remittance within one node cannot be handed over while its store is down.
