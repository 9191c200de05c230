# A day's statement showed a withdrawal that the backup lacked

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** With the store down, `ledger statement --day` had a withdrawal that the list refused to show.
- **Cause:** `Exits::hold` did not name the day's statement.
- **Fix:** That of [restored-hub-signs-a-day-twice](restored-hub-signs-a-day-twice.md): a day's statement waits until the backup has its close.
- **Test:** `tests/bugs/hubs/days-statement-shows-unbacked-withdrawal.py`.
- **Cost:** None more.
