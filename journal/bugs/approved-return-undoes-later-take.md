# An approval returned a remittance that was taken while it waited

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A clerk handed over 100 in cash, `paid-out` got 400, and the sender had the 100 back.
- **Cause:** The words of a return did not say whether the remittance was taken, and its `state` is optional.
- **Fix:** They say so. A take therefore makes a return stale, whatever its request named, and also if 7ee4699c stored it.
- **Test:** `tests/bugs/requests/approved-return-undoes-later-take.py`.
- **Cost:** The return of a taken remittance that waits across the upgrade goes stale.
