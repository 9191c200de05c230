# A misspelt credit was accepted while the hub was down

- **Found by:** independent testing with a record of requests.
- **Showed as:** After a restart in a hub's outage, a credit in `UDS@york` was accepted. Its payout stayed pending for good.
- **Cause:** The node had not yet heard which assets the hub keeps, and took that for a yes.
- **Fix:** Until it has heard, it takes only the account's home method and those that it already deals in. Others get `busy`.
- **Test:** `lab/tests/engine/operator.rs`, and `settlement/misspelt-credit-while-hub-is-down`.
- **Cost:** The first credit, invoice or fee in a new method waits for the hub. Misspelt home methods have [a page of their own](misspelt-home-while-hub-is-down.md).
