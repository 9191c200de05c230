# A search missed names in another case

- **Found by:** Independent testing of remittances.
- **Showed as:** STRAUSS did not find Strauß.
- **Cause:** Texts were lowered, and not folded.
- **Fix:** One folding, in `folding.rs`, from the Unicode data of ICU4X.
- **Test:** `tests/bugs/remittances/search-misses-names-in-another-case.py` shows it.
- **Cost:** A search ignores accents too.
