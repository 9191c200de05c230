# A credited invoice opened again

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A second payment of an invoice became a review. The operator credited the lost first one and returned the review, and the invoice read `open`.
- **Cause:** The credit was not booked on an invoice that was `processing`.
- **Fix:** It is booked there too, so the invoice is `paid` however the review ends.
- **Test:** `tests/bugs/restores/credited-invoice-reopens.py`.
