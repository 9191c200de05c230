# A neighbour with no money stalled a node with false reimbursements

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** 14 of 40 honest packets through the node were refused, and payments took 70 times as long.
- **Cause:** Each sealed reimbursement cost a key agreement, which no budget covered.
- **Fix:** It takes from the link's budget for new senders and empty payments.
- **Test:** `outside::doubt::offers::false_reimbursements_get_only_their_links_share_of_key_agreements`. In the flood on real processes, the median payment went from 0.69 s to 0.01 s. That script depends on the machine's load, and is not kept.
- **Cost:** During such a flood, honest reimbursements on that link are offered again after T05.
