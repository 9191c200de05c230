# A file of settings with no version undoes a command, once another file has been applied

- **Found by:** running a node and a hub on three machines by the manual.
- **Shows as:** A fee is set by command, and a leaked webhook secret is replaced through an export. The next deployment from git puts both back, and exits with 0.
- **Cause:** A file with no version counted from the last file of any kind. Applying the export vouched for changes that the file in git had never seen.
- **Fix:** Only a file with no version moves that mark. Two different files with no version still cannot be told apart, so the manual says to keep one.
- **Test:** `operations/file-from-git-undoes-command`.
