# An apostrophe made a payee a stranger

- **Found by:** Independent testing of remittances.
- **Showed as:** Ngʼangʼa did not match Ng'ang'a.
- **Cause:** Only two apostrophes, and ASCII punctuation, were known.
- **Fix:** One folding, in `folding.rs`, from the Unicode data of ICU4X. Any punctuation parts words.
- **Test:** `tests/bugs/remittances/apostrophe-makes-a-payee-a-stranger.py` shows it. So does `a_name_is_judged_as_a_clerk_would`.
- **Cost:** None.
