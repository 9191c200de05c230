# A charge in an outage left its receipt open

- **Found by:** Independent testing of remittances.
- **Showed as:** A part-paid payment was ended with `charge` while its receiver was down, and its receipt stayed open.
- **Cause:** Its closing was sent once.
- **Fix:** That of [the lost close](lost-close-leaves-receipt-open.md).
- **Test:** `remittances/charge-in-an-outage-leaves-receipt-open`.
- **Cost:** The same.
