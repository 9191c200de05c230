# A lost remittance that was credited to another account could be returned too

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After two slips of the operator, both ends had the 100 USD.
- **Cause:** [The guard](returned-lost-remittance-is-credited-too.md) looks for a credit under the receipt's own account, and `deposit --lost` took any account.
- **Fix:** It refuses an id that the books have for another account.
- **Test:** `restores/lost-credit-to-another-account-is-returned-too`.
- **Cost:** None.
- **Limit:** Until the sender asks, the books know nothing of that id, so they cannot tell that the account is wrong.
