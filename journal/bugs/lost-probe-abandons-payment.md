# A crash with only a probe out left an exact payment waiting for a relay that was gone

- **Found by:** Independent testing of recent fixes.
- **Showed as:** The payer's node and its relay crashed, and only the payer came back. The payment stayed `abandoned` with nothing in doubt, though another route worked.
- **Cause:** A probe has a value, so it became [a question with no end](dropped-repeat-pays-customer-twice.md), though nothing can fulfil it.
- **Fix:** A probe's question ends with the packet's life.
- **Test:** `connectors/lost-probe-abandons-payment`.
- **Cost:** Such a payment waits 15.5 s after the start, where it waited 8 s.
