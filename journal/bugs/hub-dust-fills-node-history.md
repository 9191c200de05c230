# A hub's member filled a node's history with dust

- **Found by:** independent testing under stress.
- **Showed as:** 30,151 rows in 30 s, for 0.00003 USD.
- **Cause:** Only payments were held to an allowance.
- **Fix:** Transfers under the asset's `dust` get 10,000 rows of their own, and one more each second. Beyond that they are credited as one sum for each account and page, and the statement is read once a second.
- **Test:** `funding/tests/deposits.rs`, and the script.
- **Cost:** During a flood a deposit waits up to a second. A flood still makes a row a second for each account that it names, and traced transfers to no account still go back one by one.
