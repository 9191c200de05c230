# An old copy of the store hides an exit that no hub heard of

**How it ended:** Open. A fix was built, and rejected.

- **Found by:** Writing scripts for the limits in [Restores](../restores.md).
- **Shows as:** A wallet is paid while the hub is down, and the node is lost before the hub is back. It is restored from an old copy of its store, without `--accept-older`. A repeat after the finish, which is later than the guide says, pays the wallet again. A remittance that had gone back in the same way can be paid out too, and that takes no late repeat.
- **Cause:** Only the store itself knew of the exit, so the hubs' count is too low, and ends the doubt. The restored node sees the same store and the same hub in two histories:

  | History | The next unknown key is |
  |---|---|
  | An exit left while every hub was down, and the store is a copy from before it | A repeat |
  | The node was lost just before that exit, and the store is the latest | New |

  A rule that sends the new one sends the repeat. So either exits wait for a hub, or no count ends the doubt of any restore.
- **First attempt:** Exits once waited for a hub, and [an outage failed them](hub-outage-fails-outside-payments.md).
- **Second attempt:** Every restore's doubt lasted until `restore --all-repeated`, and every waiting remittance became a review at the finish. It was built, and both scripts held. [The patch](../restores-doubt-lasts.patch) applies to 06d24be1. It also has the fix of [a refused outside payment](refused-outside-payment-frees-a-retried-local-row.md). It was rejected for what it cost and broke:
  - After every ordinary restore, payrolls, batches, refunds and returns stopped past `--finish`, and new outside payments waited. The guide of 7ee4699c promises that the finish ends this, and has no later step.
  - Each waiting remittance needed a release, so a clerk's repeated `take` was refused after the finish, and `take-cannot-be-repeated-after-restore` failed.
  - Fourteen more scripts of restores failed. Twelve held once their operator took the new steps. `doubt-ends-with-the-last-lost-exit` and `only-backup-off-holds-later-payments` demand that a count ends the doubt, and had to be replaced. `journal/site-lost-in-a-storm` failed too, and was given the new steps.
  - The hole only moved: a repeat that comes after the new last step is paid twice.
- **Test:** `restores/old-store-hides-an-exit-that-no-hub-heard` and `old-store-hides-a-return-that-no-hub-heard`, which are expected to fail.
