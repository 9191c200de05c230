# A standby took over on the word of a mirror that it had seen go back

- **Found by:** Writing a test for [a mirror that is put back with its memory](mirror-restored-with-its-memory.md).
- **Showed as:** With the hub down and one mirror cut off, the other was put back to a snapshot of its running process, and the primary died. The standby served a balance of 0 for 101.
- **Cause:** A mirror's own word made it a witness, and a process remembered nothing from its last connection.
- **Fix:** A process remembers the furthest log that each mirror has reported. One that shows less is no witness, so the standby waits for the last primary.
- **Test:** `journal/standby-trusts-mirror-that-went-back`.
- **Cost:** None, since only a log that has gone back shows less.
