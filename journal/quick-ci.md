# CI in a quarter of an hour

## The problem

CI took 56 minutes on 32 cores, most of them idle. Each stage waited for the last. The 710 cases of `tests/bugs` added up to 209 minutes, but only 39 of CPU, and ran ten at a time. The broken rules ran one after another in a debug build.

## What was done

| Change | Why |
|---|---|
| All builds at once, and then all tests at once | Builds take every core, and would spoil any test that times real processes |
| Each stage has its own cores and its own loopback | Stages choose ports from ranges that overlap. A process also spaces its rounds by how busy its cores are |
| Cases run longest first, in two pools | The few that compute get a core each, and the rest only wait. `tests/bugs/times.tsv` says which is which |
| `cargo-nextest` | `cargo test` runs one binary at a time, so each binary's slowest test left the machine idle |
| Broken rules in a release build, side by side | They are single-threaded simulations |
| Programs of old releases are kept between runs | They never change, and were three of the builds |
| The drills are a crate of their own | The engine's tests built the whole server for the sake of one module, which has no I/O and moved to `journal` |

With a process for each test, two tests could pick the same free ports, which one counter had kept apart. Each now holds a fifth port open as its claim.

The first full run shared the machine with eight other builds, at a load of over 100. 657 of the 658 cases that must hold did so, in 247 s on 14 cores. So the scripts need less quiet than we had feared.

On a quiet machine, from a fresh clone and with the old releases' programs kept, the builds took 148 s and the whole run 596 s. The last stages to end were the journal's large models and the linters.

## Imports

39 of the engine's files imported each other in a circle, and the manual's order of the parts was wrong: `store` has the layouts of `prices` and `routes`, so it lies above them.
`tests/layers/check.py` follows each import through re-exports to the file that defines it. A check by folder was no use, since the shared types of requests and views name a type from nearly every part.
