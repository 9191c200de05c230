# A payout from before the upgrade was not sent again if the hub lost it

- **Found by:** Review of the fix that sends lost payouts again.
- **Showed as:** The hub went back to before the payout and accepted the loss. The payout stayed `paid`, and a payee that had not read it never got it.
- **Cause:** The second release kept no trail, so the node could not tell which payouts were on the lost lines.
- **Fix:** After such a loss the node reads the lines that the hub has kept, and then its own history. Each paid transfer that is on none of them is sent again under its key, like those of the trail. That works too if the node is upgraded only after the loss.
  Refunds are sent again as well, so a payout that comes back a second time lowers its payer's sum.
- **Test:** `settlement/payout-from-before-upgrade-stays-lost`, and `p7_a_lost_payout_of_an_earlier_release_is_paid_again_once_wherever_the_node_crashes`.
- **Cost:** Deposits wait for that search, which keeps the key of each of the node's transfers in memory.
- **Left:** A node that has ever retired the hub does not search, since `retire-hub` ends payouts as paid that the hub never saw. Its sum is made good by hand.
