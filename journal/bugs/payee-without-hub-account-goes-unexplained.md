# Nothing said that a receiver had no account at its hub

- **Found by:** Setting Tallow up as a remittance firm would.
- **Showed as:** A remittance failed with T04 and the advice to use `auto`, which it cannot. Neither `status` named the cause, and the maker's treasury asked for a higher hold.
- **Cause:** The hub's refusal of the top-up was only logged.
- **Fix:** The lane records it. Its Reject has the cause `no_hub_account`, both nodes list a problem, and no limit is blamed. A remittance is never advised to use `auto`.
- **Test:** `business/payee-without-hub-account-goes-unexplained`.
- **Left:** A firm quote to such a node is still given, as it is for any lane that has no credit just now.
