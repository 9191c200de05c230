# A standby kept a moved mirror's old address, and status still promised a takeover

- **Found by:** Independent testing of the journal.
- **Showed as:** `mirrors save` wrote the dead address. When one machine of three was lost, the standby did not take over.
- **Cause:** A config's address always beat the journal's, since a machine may know a mirror by a name of its own. And the promise counted the mirror that dies with the primary.
- **Fix:** The journal records the addresses that a command has moved a mirror from, and no config's copy of one counts. A takeover is promised only if a majority hear the standby without the mirrors on the primary's host.
- **Test:** `operations/moved-mirror-stops-takeover`.
- **Cost:** The journal keeps up to 64 old addresses. Once it has one, 7ee4699c cannot read it. A standby that knew the mirror by a name of its own still needs an edit, and status then shows that.
