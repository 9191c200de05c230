# A slow store made a sound archive show as damaged

- **Found by:** The log of a random world whose store lagged.
- **Showed as:** "the backup fails: the data folder's archive is damaged", for one round of the keeper. Nothing was lost.
- **Cause:** The keeper reads the archive again to join its segments, and to know them for its own. While it waited for the store, an edition let that part go.
- **Fix:** A failed read of history that has been dropped is no failure.
- **Test:** The world fails when a process with a sound disk says this.
- **Cost:** None. Those segments stay apart, as they did.
