# A lost second try was paid twice

- **Found by:** A review of the fixes for restores.
- **Showed as:** 200 arrived for a row of 100 whose second try had gone to another node, or to one on 7ee4699c.
- **Cause:** Restored books sent a try whenever its receiver knew of no later one.
- **Fix:** During a restore, a try of a row, refund or return only asks. One that finds nothing leaves its key to another address, so the runs need not come in their order. See [Restores](../restores.md#tries).
- **Test:** `restores/lost-second-try-is-paid-twice` and `restores/every-lost-try-is-booked-once`.
- **Cost:** No new row or refund is paid before `restore --finish`. Each then needs another try. One that was under way ends with what had arrived.
