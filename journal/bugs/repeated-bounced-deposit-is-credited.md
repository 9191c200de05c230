# A repeat of a deposit that had gone back was credited

- **Found by:** Independent testing of hubs.
- **Showed as:** After a hub's restore, the repeat of a deposit of 300 that had been sent back is credited, so a customer gets 600 for one wire of 300.
- **Cause:** The trail kept nothing of a deposit that went back, so its repeat was judged by the account as it was by then.
- **Fix:** The trail keeps that outcome. The repeat goes back too, and the hub lists the refund as `may have been paid`. The same goes for one that screening returned.
- **Test:** `tests/bugs/hubs/repeated-bounced-deposit-is-credited.py`.
- **Cost:** A byte for each line, and a name for each that went back.
