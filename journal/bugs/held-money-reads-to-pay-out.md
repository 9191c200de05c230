# Held money reads to pay out

- **Found by:** Independent testing of the console.
- **Showed as:** Money that is held for screening is labelled "to pay out".
- **Cause:** The label followed the account's setting, though the sum has both kinds.
- **Fix:** A balance has `to_pay_out`, so the console and the command show two sums. At first both shared one label.
- **Test:** `tests/browser/outcomes.test.js`, `tests/browser/staff.test.js`.
- **Cost:** None.
