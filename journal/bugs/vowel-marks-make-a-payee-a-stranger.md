# Optional marks made a payee a stranger

- **Found by:** Independent testing from other projects' public bug reports.
- **Showed as:** Arabic, Hebrew and Hindi names that differed only in such marks got `none`.
- **Cause:** Only Latin accents were dropped, and a name was split in only one way.
- **Fix:** One folding, in `folding.rs`, from the Unicode data of ICU4X. Marks go by their combining class. A hyphen or a full stop may part words or join them. Transliterations, such as `ue` for `ü`, are not folded.
- **Test:** `tests/bugs/remittances/vowel-marks-make-a-payee-a-stranger.py` shows it. So does `a_name_is_judged_as_a_clerk_would`.
- **Cost:** `icu_casemap` takes the place of `unicode-normalization`.
