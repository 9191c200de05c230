# A firm quote passed the check for repeats

- **Found by:** Independent testing of remittances.
- **Showed as:** The same 20 USD went twice once the price had moved.
- **Cause:** Only what an exact order delivers was compared, and a firm quote makes its order exact.
- **Fix:** `likeness.rs` compares each side that an order fixes, and a firm quote fixes both. Between a plain and an exact order, the check also compares the limit and the outcome.
- **Test:** `tests/bugs/requests/firm-quote-passes-repeat-check.py` shows it. `a_repeat_is_known_at_any_price_and_in_any_spelling` has each pairing.
- **Cost:** The question is asked a little more often.
