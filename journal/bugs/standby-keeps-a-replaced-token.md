# A standby that follows a very long log does not learn that a token was replaced

**Still open.**

- **Found by:** Review of the manual's caveats.
- **Would show as:** A token that was replaced at the primary alone still reads the state of the mirrors at the standby. It can change nothing.
- **Cause:** A standby [reads the revoked tokens when it checks the log](standby-takes-revoked-token.md), and checks such a log only at its start.
- **Way round:** Replace the token in both configs and reload both, or restart the standby.
- **Test:** None. It was found by reading, and has not been shown on real processes.
