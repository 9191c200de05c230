# A reversed credit still stood in for its lost receipt

- **Found by:** Independent testing of the later fixes to restores.
- **Showed as:** A refund sent 100 for a receipt of 10, whose mistyped credit had been reversed.
- **Cause:** The new `deposit --lost` left its stand-in behind.
- **Fix:** The reversal ends it, so the right credit can be made.
- **Test:** `restores/reversed-lost-credit-is-still-refunded`.
- **Cost:** An invoice that the reversed credit paid stays paid.
