# A start crawled on a busy machine

- **Found by:** Timing a restore of five million payments. Its start took 9.6 s, and a smaller one 17 s, for about 1 s of CPU.
- **Cause:** A start indexes 256 KiB of its archive in each round, and a busy machine spaces rounds by 30 to 80 ms.
- **Wrong guesses:** That it read the holes of the archive, and that a wake-up was missed.
- **Fix:** A start that has more to do at once skips its pauses, as a node with a backlog does.
- **Test:** `journal/start-crawls-on-a-busy-machine`, whose start went from 5.4 s to 0.7.
