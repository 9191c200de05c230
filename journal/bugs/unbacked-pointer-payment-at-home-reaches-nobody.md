# A charged payment to a pointer at the same node reached nobody if the backup lacked it

- **Found by:** Looking for the mistake of [one that the backup had](charged-pointer-payment-at-home-reaches-nobody.md) elsewhere.
- **Showed as:** Its repeat was undecided, and `restore --charge` took the customer's 40. The shop had 0.
- **Cause:** Its receipt was lost with it, and the charge of an outside payment sends nothing.
- **Fix:** The charge makes it again, as it does one that the backup had, and counts it as a lost exit that is found. `--abandon` fails it, with nothing in doubt. `--send` still pays it.
- **First attempt:** The same held on real processes, but the simulator's `lost_exits.rs` demanded that a charged repeat sends nothing, whichever node its receiver is at. At the same node it now demands that all of it arrives.
- **Test:** `restores/unbacked-pointer-payment-at-home-reaches-nobody`.
- **Cost:** Its line takes no figures, and is refused before the finish.
- **Limits:** If the pointer refuses the repeat's query, the node does not learn that it is its own, and the charge only takes the money. A ceiling may let a part through, and the rest then stays listed.
