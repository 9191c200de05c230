# A release took an account past its ceiling

- **Found by:** The independent record of requests.
- **Showed as:** A connector's account with a ceiling of 100 had 50, and held a packet of 50. A payout of 50 that had come back was released, the packet was fulfilled, and the balance was 150.
- **Cause:** `has_room_to_release` left out the packets on their way to the account, which every other check of the ceiling counts.
- **Fix:** It counts them.
- **Test:** `business/release-passes-ceiling`.
- **Cost:** Such a release is refused while the packets are out.
