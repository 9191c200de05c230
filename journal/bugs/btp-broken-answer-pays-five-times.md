# A broken answer over BTP had a receiver paid five times

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** 100 arrived for a payment of 20, which ended `failed`, and no packet was listed.
- **Cause:** The BTP transport made up a Reject for a BTP Error or an answer that it could not read, and passed it on as the client's own.
- **Fix:** Both transports report such an answer as broken, so the packet is listed and in doubt. A preimage counts in any sub-protocol named `ilp`.
- **Test:** `outside/btp-broken-answer-pays-five-times`, and `a receiver that throws once it has the money is paid once` in `tests/interop`.
- **Cost:** A client's BTP Error now lists its packet as unpaid.
