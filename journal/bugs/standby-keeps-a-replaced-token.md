# A standby that followed a very long log did not learn that a token was replaced

- **Found by:** Review of the manual's caveats.
- **Showed as:** With 60,000 accounts, a token that was replaced at the primary alone still read the state of the mirrors at the standby. It could change nothing.
- **Cause:** A standby [read the revoked tokens when it checked the log](standby-takes-revoked-token.md), and checked such a log only at its start. A check could also find an older list, while the index lagged.
- **Fix:** The journal shows the machine the history whenever a standby has read more of the log or of the archive. The node keeps the newest list that it has seen.
- **Test:** `operations/standby-keeps-a-replaced-token`.
- **Cost:** A standby keeps the history's newest rows in memory a second time.
