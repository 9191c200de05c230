# Transfers that went straight back held up a node's payouts

- **Found by:** independent testing with hostile peers.
- **Showed as:** A member sent the same 100 thirty times for no account, and a payout of 300 then waited beside 1,200 of free money.
- **Cause:** Half of every incoming line was saved for a larger payout that waited, also of money that the node never kept. Likewise at the hub, a transfer that was refused took of its payee's room.
- **Fix:** Only what the node keeps is saved from, and only a transfer that can be paid takes room.
- **Test:** `funding/tests/deposits.rs`, and the script.
- **Cost:** None.
