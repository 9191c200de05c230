# A short spell of 503 made a node store all its rows again

- **Found by:** Independent testing of the fixes to stores.
- **Showed as:** A sound bucket refused reads for 30 s. The node made its old rows again, and `rows/` went from 60 to 116 MiB for good.
- **Cause:** Since an earlier fix, one round in which the edition's own list could not be read counted as the loss of the edition and all its rows. The sweep likewise took an unreadable previous edition for unused.
- **Fix:** The list is judged as the scrub judges any object: it is lost after six failed rounds in which another object can be read. The count does this itself, since the scrub knows no parts until the list has been read. A sweep that cannot read the previous edition deletes nothing.
- **Test:** `tests/bugs/stores/passing-503-stores-all-rows-again.py`. The change to the sweep has no test of its own.
- **Cost:** A list that stays unreadable is replaced five rounds later. After a sweep that could not read, unused volumes stay until the next edition.
