# A node with less than one largest packet funded no lane

- **Found by:** independent testing with a record of requests.
- **Showed as:** With 80 at the hub and a hold limit of 1,000, a payment of 10 failed with T04. Larger payments ended with their last part free at the hub.
- **Cause:** The allocator kept money for a grant of a large packet, though no income would ever complete it.
- **Fix:** Money is kept only if the expected income makes up the grant. Money that no claim takes goes to the next need, like released credit.
  The random test then found payments that failed a cent short. So credit under the hub's unit counts as held, released money goes to bundles before idle lanes, a lane with a waiting bundle is always due, and a peer that is down gets no share.
- **Test:** `lab/tests/engine/endings/little_money.rs`, which failed on 27 of 40 seeds, and `settlement/small-balance-funds-no-lane`.
- **Cost:** With almost no income, a lane may get a grant that is too small for its largest packet.
