# A mesh that nearly fills its core refuses a few payments

**Open.**

- **Found by:** The simulator's test of twice the load that the cores carry.
- **Showed as:** In its lighter run, 39 payments were refused or late, where none may be. It passed at aac93412, and fails at aa49ddaa.
- **Cause:** Nearly all the refusals come in the first second after the load jumps, from a node's window, which takes the passing delay for an overload. Unrelated changes move them from seed to seed, so no one fix need have brought them.
- **Tried:** A longer line once payments are on time again, which was kept for [another bug](short-of-cores-recovers-late.md). Two of 30 fresh seeds still refuse 26 and 35.
- **Test:** `scale/nearly-full-machine-refuses-payments`, which is expected to fail. The simulator's test passes on its one seed again, which proves nothing.
