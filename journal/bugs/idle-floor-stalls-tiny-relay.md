# A relay with very little money left it with the lanes that did not need it

- **Found by:** a random test of nodes with little money.
- **Showed as:** A relay has 80 and hold limits of 1,000. A relayed payment of 150 in pieces ends `partial`, with 79.65 on the other lane. Once idle lanes [gave way](idle-floors-refuse-a-relayed-whole-payment.md) it took 14 s, since a lane is idle only after 10.
- **Cause:** Relayed traffic never took a lane's floor of one large packet, and here the floors were all the money. What the pieces earned then waited at the hub to make up a large packet, out of income that only spending it could bring.
- **Fix:** While a relay's money comes back, cannot give each lane a large packet, and a relayed bundle is refused, the floors share half of it. No more income is then expected than is out in holds.
- **Test:** `a_relay_with_less_than_its_lanes_floors_carries_payments_in_pieces_between_any_two_peers`, in which 61 payments failed, and `settlement/idle-floor-stalls-tiny-relay`, whose payments now have 8 s in place of 20.
- **Cost:** At such a relay, a peer whose bundles are refused can take the other lanes down to half of the money.
- **Tried first:** Leaving idle lanes at most half of a small sum, which spared lanes that were lately used. Yielding whenever the account paid its way, which is also true after 5 s of quiet, so an account with no income lost its floors.
