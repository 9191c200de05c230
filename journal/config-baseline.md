# Which config a file was edited from

A node applies only what was edited in its file, and finds that by comparing the file with the journal's copy. Mirrors bring that copy back
after a lost folder, but not the file. So a fresh file would read as the deletion of every account, and a file from a backup, or at a standby that
has fallen behind, as edits that put back old limits and tokens.

| Option | Why not |
|---|---|
| An id that `init` writes into the file | Wrong for every backup |
| Only SIGHUP deletes | Limits still go back, and a deletion before a restart is ignored |
| A copy of the file in the data folder, to which the journal's copy is wound back | This was format 2. Every edit since that copy counted again, over the commands since. A standby's copy never moved |
| Refusing any version that was seen before | Adding a customer and deleting it again gives such a version, and an old file with one new edit does not |
| Only a random stamp, in the folder and the journal | Safe, but an edit of both configs and a rolling restart was never applied, a replaced token included |

**Each reading of the config gets a stamp:** a random id, a hash of the settings, and hashes of the API's tokens. The folder keeps the last 64, and the
journal that of the file which it last took. A reload at the primary always applies edits. A start, and so a takeover, does if:

- its folder has the journal's id;
- or its file is the version that the journal has, which finishes a large reload that was cut short;
- or its folder read the journal's version just before this one, the journal came to that version by edits, and it has never taken this step.

Any other file is taken as it is, for later edits to be compared with, and adds only entries that the node never had. A takeover reads the config
again if it has changed on disk: otherwise an edit for which only the primary was reloaded would count at the new primary's next reload.

**What was revoked is remembered,** in rows of the history: closed names, removed peers and hubs, and replaced tokens. An edit that would bring back a
token shows the whole file to be old, whatever its folder says.

An edit that counts for nothing is named in the log, and takes a command. An old file with no revoked token, beside an intact data folder, cannot be told
from an edit, so it counts as one. What was revoked under format 2 left no row. The rules are tried by 300 random sequences in `crates/lab/tests/engine/filing.rs`.
