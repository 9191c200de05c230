# Each webhook that got 404 cost 50 MiB, with no limit on the sum

- **Found by:** Running nodes under the limits of containers.
- **Showed as:** Sixteen such webhooks took a node from 32 MiB to over 800, and to about 660 after a restart.
- **Cause:** Each kept the whole JSON of up to 10,000 events, in memory and in the journal. One whose server was down also held a whole stretch of the history between its tries.
- **Fix:** An event that is set aside is kept as its place in the history, and read again for each try. All webhooks share 40,000 places. A webhook reads at most one batch, only in its turn to post, and drops it between tries.
- **Not chosen:** A limit in bytes on whole events is simpler, but holds about a quarter as many, and keeps personal details beyond `erase`.
- **Test:** `operations/refused-webhooks-fill-memory`.
