# A misspelt home method is accepted while its hub is down

- **Found by:** Review of [the fix for misspelt credits](misspelt-credit-while-hub-is-down.md).
- **Showed as:** After a restart in an outage of the hub, an account is opened in `UDS@york` and credited. Its payout is still pending 15 s after the hub is back.
- **Cause:** Until the node had heard which assets the hub keeps, it believed any home method, even that of an account opened meanwhile.
- **Fix:** A home method gets `busy` like any other that the node does not deal in, unless the account has been credited in it. The check is where money enters, so a start or a takeover in an outage applies its config as before.
- **Test:** `lab/tests/engine/operator.rs`, and `settlement/misspelt-home-while-hub-is-down`.
- **Cost:** The first credit, invoice or fee in a new home method waits for the hub. The account itself still opens.
