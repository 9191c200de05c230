# A misspelt home method is accepted while its hub is down

**Still open.**

- **Found by:** Review of [the fix for misspelt credits](misspelt-credit-while-hub-is-down.md).
- **Shows as:** After a restart in an outage of the hub, an account is opened in `UDS@york` and credited. Its payout is still pending 15 s after the hub is back.
- **Cause:** Until the node has heard which assets the hub keeps, it believes any home method, even that of an account opened meanwhile.
- **Way round:** Open accounts in a new method while its hub is up.
- **Test:** `settlement/misspelt-home-while-hub-is-down`.
- **Tried:** In `check_holdable`, believe a home method only if the account has been credited in it or the node has never dealt with its hub. Others get `busy`. No config is refused, so a start in an outage is as before. The script and 1,200 seeds passed, but only in one build with [an attempt that failed a test](deposit-credited-later-reopens-position-limit.md). A node that has never reached its hub still took the credit.
