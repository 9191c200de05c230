# A covered payment that was charged comes `back` with half its money

**Open.**

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** If the operator charges a covered atomic payment's doubt that had not arrived, it comes `back` without that part: 1,019.98 of 1,900.
- **Cause:** `restore` scales the refund by the share of the whole charge that came back, though only a part had arrived.
- **Test:** `remittances/covered-charged-payment-comes-back-short`, which is expected to fail.
