# A review that a till had asked for could not be returned

- **Found by:** A record of clients' requests: 12 remittances in 3 runs.
- **Showed as:** `review return` pointed to `remittance return`, which pointed back.
- **Cause:** The first refused whatever was kept for a key, and the second whatever was under review.
- **Fix:** `remittance return --taken` returns such a review. It takes the role `accounts`, as any decision on a review does, so an account cannot use it to get round screening.
- **Test:** `restores/contested-review-cannot-be-returned`, and `lost_remittances.rs` in the random world.
