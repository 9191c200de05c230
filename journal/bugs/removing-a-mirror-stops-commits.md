# Removing a live mirror while two of five were down stopped all commits

- **Found by:** Independent testing of the journal.
- **Showed as:** Nothing committed, and adding the mirror again did not help.
- **Cause:** A swap began although its new list had no working majority, and no later step can be taken before its record commits.
- **Fix:** A mirror or the data folder begins to leave only while the list without it could commit. Until then it stays among the mirrors that `status` shows.
- **Test:** `operations/removing-a-mirror-stops-commits`.
- **Cost:** None.
