# A flood of new senders shut out those that had paid before

- **Found by:** Following a lead, in the simulator.
- **Showed as:** While worthless bundles under fresh keys came by the same last link, an honest sender's payment got T05 172 times, each at a cost to its retry budget.
- **Cause:** The receiver forgot all of its secrets whenever it had 8,192, which such a flood brings about every 4 s. Every sender was then new, and competed with the flood for the link's 2,000 a second.
- **Fix:** The secrets of senders that have paid are kept, up to 4,096.
- **Test:** `a_flood_of_new_senders_holds_up_none_that_has_paid_before`.
- **Cost:** One more look-up for each bundle that is taken. A sender's first payment since the receiver's start, its probes and its closings still compete with a flood.
