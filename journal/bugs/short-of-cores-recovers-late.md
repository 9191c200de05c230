# A mesh sometimes still refuses payments a second or two after an overload

**Still open.**

- **Found by:** The simulator's tests of overload, on other seeds than their own.
- **Shows as:** About one seed in six misses the limits of `a_surge_is_refused_in_part_and_leaves_no_slump`, against 2 of 36 at 4724764. One in eight misses those of the test that is short of cores. Any change can move seed 1 among them.
- **Cause:** A backlog of retries is still draining, and new payments are refused behind it.
- **Tried:** Four changes, none kept: lifting the refusal sooner (18 of 32 seeds missed), a larger reward for a retry that delivers (6 of 32), refunding a retry that never left (18 of 48), and refusing clear corridors behind a stale backlog (5 of 48).
  Counting a corridor as clear a second after its last cut made the backlog longer (38 of 48).
- **Fixed so far:** A node's window outlived the overload by 3 s, and at its least size refused a quiet node's third payment. It now goes after a second with room. None of 48 runs that were short of cores then recovered late, against 4, but 1 of 12 did on a later commit. The slow relay does on about one seed in six.
- **Test:** `scale/short-of-cores-recovers-late`, which is expected to fail.
