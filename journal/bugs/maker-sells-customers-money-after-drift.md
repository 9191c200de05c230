# A maker sold money that it had lost to drift

- **Found by:** independent testing of payments.
- **Showed as:** 4,618 KES unbacked.
- **Cause:** Its ladder had its own sum, which counted lost holds.
- **Fix:** It uses the one function for own money. A loss is journalled as soon as it is seen, and lowered when a bundle that was sent again is counted.
- **Test:** `funding/tests/own_money.rs`, and the script.
- **Cost:** A maker offers nothing that lies with a peer that is down.
- **Tried first:** Journalling no loss in the first 15 s after a start hid the very losses that crashes cause.
