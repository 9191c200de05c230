# What left Tallow while the store was down left again after a restore

- **Found by:** The manual, which warned of it. No release had it.
- **Cause:** The backup lacked the payment, so its repeat looked new. It waited for `restore --finish` and then went, unless the operator had charged it. A hub likewise listed a withdrawal that its backup lacked, and listed it again after a restore.
- **Fix:** Each outside payment that is asked for during a restore is recorded as undecided, and only `restore --send` sends it. A hub's operator is shown no withdrawal that the backup lacks. [Backups](../backups.md#while-the-store-is-down) has the other options.
- **Test:** `journal/restored-outside-payment-is-paid-twice --store-down`, in which the wallet got 80 for 40. The random world has it too.
