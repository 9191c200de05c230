# An old copy of the store hides an exit that no hub heard of

**How it ended:** Open.

- **Found by:** Writing scripts for the limits in [Restores](../restores.md).
- **Shows as:** A wallet is paid while the hub is down, and the node is lost before the hub is back. It is restored from an old copy of its store, without `--accept-older`. A repeat after the finish, which is later than the guide says, pays the wallet again.
- **Cause:** Only the store itself knew of the payment. The copy and the hub are just as if it had never been made.
- **Tried:** Exits once waited for a hub, and [an outage failed them](hub-outage-fails-outside-payments.md). To end no doubt by a count would stop the payrolls of those who follow the guide of 7ee4699c. That was only argued.
- **Test:** `restores/old-store-hides-an-exit-that-no-hub-heard`, which is expected to fail.
