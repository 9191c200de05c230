# A refund that was written off was sent again by a repeat

- **Found by:** independent testing of the fixes to refunds and repeats
- **Showed as:** The payer had taken the refund and stayed silent. After the write-off, the shop's repeat paid it a second time.
- **Cause:** The fix for [abandoned-return-locks-money](abandoned-return-locks-money.md) counted a written-off try as one that had sent nothing.
- **Fix:** After a write-off, only a request that names another address begins a new try.
- **Test:** `an_abandoned_return_is_over_if_it_is_charged_and_can_be_made_again_if_it_is_written_off`; `tests/bugs/business/written-off-refund-arrives-twice.py`
- **Cost:** None.
