# A mirror that ran once without its volume stopped every later start

- **Found by:** Independent testing of the journal.
- **Showed as:** After a power cut, one mirror had an unconfirmed batch. It ran empty, and got its volume back. The primary took it for a fork, and after the next takeover both instances exited 20 times in 20 s.
- **Cause:** No mirror could show whether its last batch had committed, so a tail was believed if a start had heard that mirror without it, even empty. And a start stopped at any fork, though the run before it had served beside that one.
- **Fix:** A journal that has been quiet for half a second writes an empty batch, which says that the last one committed. An empty mirror then need not count as heard. A start that witnesses vouch for does without a mirror that only may be a fork, and reads history from it last.
- **Not built:** A note in each mirror's blocks, as the data folder has. It needs a new layout and a new request, and the batch needs neither.
- **First attempt:** An empty batch after every other one. That doubled the commits of a node that only writes records which can wait.
- **Test:** `operations/remounted-mirror-stops-takeover`, also with `--old-copy`.
- **Cost:** One small write when a journal falls quiet. With two bad voters, one of them emptied, a commit from the last half second before a crash passes for a tail, and is saved to a file.
