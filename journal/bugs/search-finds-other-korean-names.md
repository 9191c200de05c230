# A search found other Korean names

- **Found by:** Independent testing of the fixes to requests.
- **Showed as:** A search for 김민수 also listed 김민숙.
- **Cause:** Folding left syllables in pieces, so one matched the start of a longer one. Voiced kana had the same fault.
- **Fix:** `fold` composes its result. The payee check still counts slips in pieces, which is how they are typed.
- **Test:** `tests/bugs/requests/search-finds-other-korean-names.py` shows it.
- **Cost:** One more pass over each searched text that is not lower-case ASCII.
