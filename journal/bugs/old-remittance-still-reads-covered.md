# An old remittance still read `covered`

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** After two days it read `covered`, and its return gave 19.956 of 20.
- **Cause:** The field was written as the payment ended, and its cover lapses after a day.
- **Fix:** A payment that may yet come back is read with the cover that the node holds now.
- **Test:** `remittances/old-remittance-still-reads-covered`.
- **Cost:** None. Its row in a history still has the field as it was at its last change.
