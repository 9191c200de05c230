# An old command hid that a withdrawal may have been paid

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** `ledger withdrawals` of 7ee4699c shows a restored hub's paid withdrawal as a new one.
- **Cause:** It prints `note` only for one that has ended.
- **Fix:** A client says that it shows notes, in a field that an old hub ignores. Any other is refused what has such a note, with the note as the cause.
- **Test:** `tests/bugs/hubs/old-command-hides-may-have-been-paid.py`.
- **Cost:** An old command cannot read a page of the list while it has such a withdrawal.
