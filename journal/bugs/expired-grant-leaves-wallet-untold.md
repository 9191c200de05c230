# A payment that outlasted its grant was never completed at the wallet

- **Found by:** Reading the public troubles of other projects.
- **Showed as:** The payer was told `complete`, and the wallet heard of the money only at the incoming payment's expiry.
- **Cause:** The node ignored the token's `expires_in`, and took the refusal as final.
- **Fix:** It asks for another token once half of the first one's life has passed.
- **Test:** `connectors/expired-grant-leaves-wallet-untold`.
