# Cents were lost when a lane split a payment to a receiver that counts in cents

- **Found by:** independent testing of the Interledger edge.
- **Showed as:** 250 delivered 249.99, or failed with F04.
- **Cause:** The step was rounded to whole cents before the route cut it, and fees were left out.
- **Fix:** The packet is sized last, as the least that brings whole units along its route.
- **Test:** `no_cent_is_lost_when_a_lane_splits_the_amount`.
- **Cost:** Each such packet is planned twice.
