# One client kills a shared mirror that runs under a limit on memory

- **Found by:** Running [the flood of empty batches](one-client-hangs-mirror.md) at ten times its size, under `ulimit -v` of 1 GiB.
- **Showed as:** The mirror aborted on a failed allocation, and so was lost to its other clients.
- **Cause:** It shared out the machine's memory, whatever its own limit was.
- **Fix:** It takes the least of the machine's memory, its `ulimit` and the limits of its cgroups.
- **Test:** `stress/capped-mirror-dies-of-one-client`. The reading of cgroups has a unit test, and has not been tried in a container.
- **Cost:** A mirror under a limit refuses a log that is over a third of it, as it does for the machine's memory.
