# Which of a config's values are edits

This was the design up to 0873548. [One home for each setting](settings.md) replaced it.

A node applies only what was edited in its file, so that no restart undoes a command. But the file may be fresh, come from a backup, or have fallen behind at a
standby, and the same edit reaches the journal twice when it is made in two instances' files.

| Option | Why not |
|---|---|
| Compare with the journal's copy of the file | A fresh file deletes every account, and an old one puts back old limits and tokens |
| An id that `init` writes into the file | Wrong for every backup |
| Only SIGHUP deletes | Limits still go back, and a deletion before a restart is ignored |
| A copy of the file in the data folder, to which the journal's copy is wound back | This was format 2. Every edit since that copy counted again, over the commands since |
| Refusing any version that was seen before | Adding a customer and deleting it again gives such a version, and an old file with one new edit does not |
| Deciding for the whole file, by hashes of its versions | This was tried after format 2, and independent testing broke it in ten ways. One version that a standby missed made the file "old". Its differences were then filed and not applied, so no reload could find them again |

**The rule is for each value: it is an edit if it changed in this file, and the journal has not taken that change from another file since.**
A start, a takeover and a reload all use it, in `crates/engine/src/node/operator/sifting.rs`.

- The data folder keeps the file as it last read it, and a trail of each entry's values since the journal last took that file. A failed start or a refused reload only
  lengthens the trail. A standby looks at its file ten times a second, since a value that is changed and changed back would otherwise leave none.
- The journal files only what it puts in force, and keeps each entry's last 256 former values as hashes. The two trails are matched in order, but no edit with a value that the journal had left before it was made. What is left is the edit.
- A value that nobody touched never counts, so a restored or stale file undoes nothing, and an edit on top of it is applied. A start adds the entries that the node never had.
- A revoked token shows that an old file was put beside an intact folder. A folder that lacks its instance's last reading was itself restored. In such a reading, values
  that the journal once had are no edits.
- Each start and reload names the entries in which the file still differs from the journal's copy.

**What was revoked is remembered,** in rows of the history: closed names, removed peers and hubs, and replaced tokens. An admin or read token is revoked when an
instance that has run with it gets another, so each instance may have its own.

## What cannot be known

The first three are [an open bug](bugs/config-edit-cannot-be-told.md), with a script.

- An old file with no revoked token, beside an intact data folder, is the same as an edit.
- A value that was changed and changed back while a standby was stopped, or edited before the first start on an empty folder, is the same as one that was left alone.
  The log names it, and it takes a command.
- Format 2 kept no former values. At the upgrade, a standby's file that got one edit of a value and missed the next is the same as one that was just edited.
- Clocks only tell a slip that was taken back from another file's later edit, and place an empty folder among the filings. A standby's clock that is behind by more than
  the time between two edits of one value can hide a change back, which the log then names.

The rule is tried by 600 random sequences in `crates/lab/tests/engine/filing.rs`. Of 6,000, four fail, as that bug's page says. Longer runs found the slip above, and that a restore must be remembered
by the journal in case the folder misses its receipt.
