# Where two documents of 7ee4699c disagreed

Independent testing of the guides found 46 such places, and ran the program to see which side was true.

## The product was wrong

| Claim | What changed |
|---|---|
| What was revoked stays revoked after a restore | [It does](bugs/restore-revives-revoked-token.md) |
| An erasure cannot be undone | [It waits for the backup](bugs/erase-succeeds-without-its-backup.md) |
| Money leaves only once the backup has its order | [It does](bugs/money-leaves-ahead-of-a-working-store.md) |
| A key moves money once | [Also with a dead store](bugs/restore-repeats-money-sent-while-store-down.md) |
| A hub takes no orders on old data | [Every connected member can now show it](bugs/spread-hub-confirms-payout-on-old-data.md). The old changelog says "on one machine" |
| Each event arrives at least once | [Notices come again](bugs/takeover-drops-webhook-notices.md) for what still holds |
| `deliver` is exact | [It is](bugs/exact-outside-payment-is-off-by-fees.md), but for an outside connector's rounding |
| `complete` means that the receiver has the money | [A payment has an `outcome`](bugs/returned-remittance-exits-as-paid.md) |
| A journal has two copies | [`status` names one that has not](bugs/sole-copy-is-no-problem.md) |
| A hub's monitor serves only metrics | It also moves money, so [it must be on loopback](bugs/open-api-is-no-problem.md) |
| Alert on `lane_overdue` | `deploy/alerts.yml` has the rule |
| Clocks need not agree | Expiry times need them, and the bound does not. A swap that finds no live price now advises checking the clock |

## The stronger claim was more than the brief allows

The brief has books drift after crashes and late replies, within the bound. So these now say so.

- Crashes, pauses and cuts "cost only time", in the README and in the guide to recovery. A Fulfill that outlasts its deadline costs its packet.
- A peer that stalls "costs no money". One that then fulfils does.
- A Reject "is never charged", and R00 may be tried again. After R00 a client's packet may have arrived.

Two more are [three-voters-stop-at-a-restart](bugs/three-voters-stop-at-a-restart.md).

## One page was inexact

Each now agrees with the program.

| Page | What it now says |
|---|---|
| README | Damage to a mirror's archive can take a day to show |
| Promises | What a restore from a third copy has; a statement may go down to the overdraft |
| The bound | It is a node that was put back without `restore` that halts; answers, and not early bundles, wait for commits; `retry_allowance` adds to `overdraft` |
| Sending | A hop holds an early bundle for up to a second |
| The API | `paid-out` passes a ceiling; `awaits_approval` leaves a request; a named token's default roles. It no longer says that nothing waits, or that every token is kept as a hash |
| Remittances | A firm quote may take two covers; a cover lasts a day |
| Paying across currencies | `--auto` may end in part |
| Failed payments | `returning` and `returned`; a code never overrides the state |
| Running a business | It no longer says that a payment into its own balance is always refused. A revoked token stops at once, as it said |
| Limits and capital, and the changelog | The bound is the hold limit plus `cap_in` |
| Running a node | Second copies have their own limit |
| Approvals | Removing a limit waits; which tokens read the settings file and the metrics |
| Recovery and backups | A start needs the files that its config names; a saved config is enough for `restore` |
| Monitoring, going live | They no longer give a second figure for a position's warning, or for a mirror's disk |
| The changelog | Four mirrors need a standby |
