# A node read an old receipt from its store without sending for it

- **Found by:** The random world, in about one seed of 400.
- **Showed as:** "it read a row of the store that it had not sent for". Such a read holds up the whole node, and stops it if the store is down.
- **Cause:** Two places read a remittance's receipt, which retention may have moved. One confirms `take` by the sender's record, just when the store is down. The other gives up the try of a return after an hour.
- **Fix:** Both send for it first. The return waits for it. The `take` is told `NotBackedUp` if it does not come in time.
- **Test:** The world checks every read. Seeds 811101 and 810018 failed just before this fix, and passed with it. There is no directed test, and any change to the engine moves those seeds.
- **Cost:** None.
- **Not tried:** A return's try also reads the receipt when it succeeds, or when the operator abandons it. That was sent for when the try began, but a restart in between may lose it. No seed has shown this.
