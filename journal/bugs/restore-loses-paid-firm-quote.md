# A lost payment of a firm quote could not be repeated

- **Found by:** independent testing of [backups](../backups.md).
- **Showed as:** The node said to ask for a new quote. At a better price, the repeat with that was `returning` for ever, though the receiver had been credited.
- **Cause:** The quote was lost too, and what had arrived fell short of the new one.
- **Fix:** Until the restore is finished, a payment whose quote is gone or expired is taken on. It sends nothing, and ends by what the receiver has.
- **Test:** The script in `tests/bugs`.
- **Cost:** Its fee is that of the day, since a firm quote's id proves nothing.
