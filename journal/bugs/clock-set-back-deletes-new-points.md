# A clock that was set back had new points deleted

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** After an idle hub's fast clock is put right, a restore loses a deposit of 500 USD and says that the loss runs "from 08:00:18 to 07:00:48".
- **Cause:** Only their times ordered the points of one batch.
- **Fix:** After its clock has fallen, a process commits a batch before its next point. The keeper never prunes its own chain. A lost window that would begin after its end has an unknown start.
- **Test:** `tests/bugs/stores/clock-set-back-deletes-new-points.py`.
- **Cost:** One point comes up to 5 s late.
