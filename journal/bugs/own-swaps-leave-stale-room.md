# A payment in pieces began on room that the one before it had used

- **Found by:** An engine test that passed or failed with the timing of unrelated changes.
- **Showed as:** After 1,100 of the makers' 1,200, a payment of 200 ended `partial` with 100, at 9 of 60 starting moments.
- **Cause:** The check read snapshots that were still live, and older than the sender's own last swaps.
- **Fix:** The sender notes what each maker has converted for it since that maker's snapshot was issued, and takes that off its room.
- **Test:** `choices::a_payment_in_pieces_begins_only_if_the_makers_have_room_for_all_of_it`, now from 60 moments.
- **Cost:** A few words of memory for each maker in use. Others' swaps, and payments that begin together, are still seen only in the next snapshot.
