# A charged payment to a pointer at the same node reaches nobody if the backup lacked it

- **Found by:** Looking for the mistake of [one that the backup had](charged-pointer-payment-at-home-reaches-nobody.md) elsewhere.
- **Shows as:** Its repeat is undecided, and `restore --charge` takes the customer's 40. The shop has 0.
- **Cause:** Its receipt was lost with it, and the charge of an outside payment sends nothing.
- **Attempt:** A charge that sends it was built, and held on real processes. The simulator's `lost_exits.rs` demands that a charged repeat sends nothing, whichever node its receiver is at, and failed at seeds 104 and 241. That check has to change first.
- **Test:** `restores/unbacked-pointer-payment-at-home-reaches-nobody`, expected to fail.
