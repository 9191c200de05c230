# Idle lanes kept all of a short account's money

- **Found by:** independent testing at scale.
- **Showed as:** With 200 peers and 15,000, the ten busy peers got 0 to 155 of 1,000 payments.
- **Cause:** Every lane kept a large packet's credit before any traffic was served, and "large" followed the lane's limit and never fell.
- **Fix:** Idle lanes keep half of the money at most, and claim no income while they are crowded out and a busy lane wants it. Sizes follow the packets that are sent.
- **Test:** `funding/tests/shortage.rs`, and the scripts `idle-peers-of-200-starve-core` and `idle-peer-starves-core-peers`.
- **Cost:** The first packet on a crowded-out lane may be refused once.
- **Tried first:** Half of the money alone took the last packet from a single idle lane, which freed too little for any use. The allowance has one packet more.
