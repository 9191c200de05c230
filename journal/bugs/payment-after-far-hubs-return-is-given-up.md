# A payment after a far hub's return was given up

- **Found by:** Independent testing of the simulator's failing seeds.
- **Showed as:** A payment with 30 s that is ordered after its hub is back is refused in 1.2 s with "the hub york is down", if the round trip to that hub is 0.3 s.
- **Cause:** A call to a hub was taken to need 150 ms, and it takes six round trips.
- **Fix:** The sender measures the round trip at each connection, and waits for six of them as well. A receiver's word on its own hub still allows for none.
- **Test:** `tests/bugs/hubs/payment-after-far-hubs-return-is-given-up.py`.
- **Cost:** A payment whose far hub is down is refused later, by at most 6 s.
