# Which config a file was edited from

A node applies only what was edited in its file, and found that by comparing the file with the journal's copy. Mirrors bring that copy back
after a lost folder, but not the file. So the fresh file from `init` read as the deletion of every account, and a file from a backup
read as edits that put back old limits and tokens.

| Option | Fresh file | Folder from a backup | Old file on a new machine | Deleting an entry, then restarting |
|---|---|---|---|---|
| An id that `init` writes into the file | right | wrong | wrong | right |
| Only SIGHUP deletes | tokens and the fee are reset | limits go back | limits go back | silently ignored |
| A mark in an empty data folder | right | wrong | right | right |
| **A copy of the file in the data folder, not mirrored** | right | right | right | right |

The copy shares the file's fate, which is what makes it the right thing to compare with. When it differs from the journal's, it replaces the
journal's, and the settings in force stay. Entries of which the node has no trace are still added, since they cannot be an undoing.

It has two costs. An edit made while the data folder is empty is not applied, and the log names it. And an old file that is put back beside
an intact data folder cannot be told from an edit, so it counts as one.
