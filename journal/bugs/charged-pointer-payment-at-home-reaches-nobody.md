# A lost payment to a pointer at the same node was charged, and reached nobody

- **Found by:** Independent testing of the core.
- **Showed as:** By the guide's steps the customer paid 40, the shop had 0, and the equity had the 40.
- **Cause:** Every outside payment that came with a restore was `abandoned`, and its charge only took the money. But this one's receipt was lost with it.
- **Fix:** It is treated as a payment to a Tallow address at this node. It stays pending, its repeat is listed as undecided, and the charge makes it again, after the finish. `--abandon` fails it, with nothing in doubt.
- **Test:** `restores/pointer-payment-at-home-is-made-again`. In `charged-pointer-payment-at-home-reaches-nobody` the charge comes before the finish, so it is refused, and nobody has paid.
- **Wrong guess:** A draft of the first script wanted the hubs' count to be met in every form. A payment that was pending before the first `backup set` may get its number after the backup's point. That number is not booked, so it takes `restore --all-repeated`.
- **Cost:** Its line takes no figures, so a part of it cannot be charged.
- **Fixed later:** [One that the backup lacks](unbacked-pointer-payment-at-home-reaches-nobody.md).
- **Missed:** [A pointer in another currency](pointer-swap-at-home-completes-without-its-receipt.md), with a packet out at a peer's maker when the backup was made.
