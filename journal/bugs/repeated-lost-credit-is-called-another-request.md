# A repeated lost credit was called another request

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** Once more of the receipt had arrived, the same `deposit --lost` got "the key was already used for a different request".
- **Cause:** A repeat worked out anew what the books lack, and that was compared with the first credit. It came with the crediting of a receipt's lost part.
- **Fix:** The total that was given is kept with the credit. A repeat is compared with that, and gets the credit that was made.
- **Test:** `restores/repeated-lost-credit-is-called-another-request`.
- **Cost:** One more field in a row that no release has stored.
