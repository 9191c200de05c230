# A customer's late swap was never booked

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** A maker sold 1,799 EUR on a limit of 1,000, and showed 900.
- **Cause:** An overdue flight always cancelled its fill, even if its customer then paid for it.
- **Fix:** A customer's fill moves the positions, and is journalled, once its account answers for the whole flight.
- **Test:** `flights/late-own-swap-passes-position-limit`.
- **Cost:** If the operator then writes that off, the position counts money that never came.
- **Tried first:** Listing it as a trade too. The random world showed that the trades then differ from the income, which has it as a loss and a recovery.
