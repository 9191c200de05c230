# A payment that went back after `backup off` was paid out too

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** After a restore, `take` and `paid-out` succeeded for 20 that their sender had got back.
- **Cause:** Books from a backup were taken to have every return, but after `backup off` a return waits for nobody.
- **Fix:** A hub counts such a return as an exit. If an exit may be missing at the finish, each remittance that was waiting becomes a review. That also covers older books, a backup by 7ee4699c, and a second restore before the finish.
- **Test:** `tests/bugs/restores/return-after-backup-off-is-paid-out.py`.
- **Cost:** After `backup off`, returns wait while every hub is down. A finish before all hubs have answered, or with any other exit missing, opens those reviews too.
- **Limits:** A lost return is never found, so only `restore --all-repeated` ends the doubt. [An old copy of a store hid a return](old-store-hides-a-return.md) too.
