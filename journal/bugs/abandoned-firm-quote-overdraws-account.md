# Abandoned firm quote overdraws account

- **Found by:** Independent testing of remittances.
- **Showed as:** An abandoned firm quote shows 980 in doubt and frees 20, then charges 1,000, so an account with 1,000 and no overdraft spends 1,020 and its statement ends at -20.
- **Cause:** Only the bundles' cost stayed reserved, but a firm quote that completes costs its amount.
- **Fix:** While it can complete, its whole amount is in doubt and reserved.
- **Test:** `tests/bugs/remittances/abandoned-firm-quote-overdraws-account.py`.
- **Cost:** None.
