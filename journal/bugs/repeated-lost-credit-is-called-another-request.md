# A repeated lost credit is called another request

- **Found by:** Independent testing of the fixes to restores.
- **Shows as:** Once more of the receipt has arrived, the same `deposit --lost` gets "the key was already used for a different request".
- **Cause:** A repeat works out anew what the books lack, and that is compared with the first credit.
- **Test:** `restores/repeated-lost-credit-is-called-another-request`, expected to fail.
