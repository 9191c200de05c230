# A charge that had been given back stayed in the income

- **Found by:** Independent testing of the core.
- **Showed as:** An overdue piece was charged, never arrived, and came back as a review. After its release the equity had moved by -0.20, and the net income was 9.29.
- **Cause:** Only the proven part of an undone charge was taken out of `recovered`, though all of it left the equity.
- **Fix:** All of it is taken out. The unproven part is noted, and counts again if the operator returns the review, since the charge then stands.
- **Test:** `remittances/released-overdue-charge-stays-income`, also with `--returned`.
- **Cost:** One row for each such review.
