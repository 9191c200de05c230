# A listing without an end used up the memory

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** A store that repeats a page of a listing makes a hub grow from 46 to 247 MiB within seconds, with no end and no failure.
- **Cause:** Only the time for each name was limited, and each page was asked for by both a name and a token.
- **Fix:** Later pages go by the token alone. A listing fails if a token repeats or is missing, or beyond its limits of pages, names and time.
- **Test:** `tests/bugs/stores/endless-listing-eats-memory.py`.
- **Cost:** None.
