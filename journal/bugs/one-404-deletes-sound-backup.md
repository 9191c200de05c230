# One 404 deleted a sound object

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** One passing 404 makes a hub delete the sound slice that all its points need, and a `restore` just afterwards finds no backup.
- **Cause:** The scrub deleted after one bad read, before anything had replaced the object.
- **Fix:** What reads as missing is never deleted. Damage takes two reads. A slice goes once a point does without it, and a segment once a spare has its bytes. A first version kept the scrub on an idle journal's newest slice, which this script showed.
- **Test:** `tests/bugs/stores/one-404-deletes-sound-backup.py`, and `crates/journal/tests/recovery/backups/false_answers.rs`.
- **Cost:** A damaged segment is uploaded twice.
