# An exact amount was off by the difference between two fees

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** `deliver` 50 brought 50.25.
- **Cause:** The rate was learnt in what leaves the sender, and then used on any route.
- **Fix:** The sender notes what its sample brought to the last node, and plans the last packet for what must arrive there.
- **Test:** `outside/exact-outside-payment-is-off-by-fees`.
- **Cost:** One more probe after a restart.
- **Still so:** A fee that falls before its announcement has spread brings that much more.
