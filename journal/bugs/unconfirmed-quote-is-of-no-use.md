# An unconfirmed quote's id broke older clients, and the command could not pay it

- **Found by:** Running the command of 0873548 against this node, before any release.
- **Cause:** The fix of [`quote-id-skips-confirmation`](quote-id-skips-confirmation.md) gave the id's flag a third value. Clients parse ids, so the older ones could read neither such a quote nor any page of history with its payment. And `tallow pay` still refused `--min` beside `--quote`.
- **Fix:** The id has its old form, and an unconfirmed one holds no minimum. The two options go together.
- **Test:** `makers/unconfirmed-quote-is-of-no-use`.
