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

## From 34 minutes

By release 0.5 a run from nothing took 2,017 s, in four waves: the builds, most tests, the broken rules, and the cases of load.

| Change | Why |
|---|---|
| A network namespace for each case | Ranges of ports allowed 60 cases at a time, and two runs could not share a machine. SeaweedFS names a socket in `/tmp` by its port, so it has a `/tmp` of its own |
| 60 cases on 12 cores, where 48 had 10 | 120 were proposed. But the longest case takes about 400 s and all take about 24,000, so over 60 gain nothing. They would only fill the cores, and a node on full cores says `busy` |
| The broken rules join the other tests | Their simulations follow the ordinary cases on those cores. Niced on the eight computing cores, they had not ended after 20 minutes, since the simulated cases alone take 4,000 s of CPU on a busy machine. Their drills and scripts have two quiet cores |
| A broken rule's sweep stops at its first catch | 14 sweeps of 400 seeds went on after it. The control still runs all |
| A case of load takes the next free group of cores | Six fixed shares ended far apart. The groups are the same |
| The linters' builds are at level 0 | Nothing that they build is run. At level 1 the program took 2,875 s of CPU, and at level 0 about 720 |
| `target/ci/times.tsv` | Nobody knew where a run's time went |

Compiled dependencies are not copied between the target folders. It would save about a minute of a run from nothing, and nothing of a later one. And a copy holds Tallow's own crates too, which Cargo could take for those of an old release with the same version.

### What fails on a busy machine

All 1,634 ordinary cases ran on release 0.5, 48 at a time on 8 cores, beside builds that kept the load near 100. They took 28,871 s, with 3,937 s of CPU, and four failed.

| Case | Cause | Change |
|---|---|---|
| `old-rejection-waits-for-the-store` | It changed a policy just after it had put the store back | It waits until the node has found the store |
| The three `mass-*-makes-fulfill-late*` | Each must place a flood before a packet expires. In one the starved node stood for 1.18 s, and lost 100 USD on an honest lane | They run alone, on four cores |

In a later run `many-lanes-slow-start` took 4.2 s for a start that may take 4, so it has cores of its own too.

`closings-crawl-after-outage` needs 1,800 payments to leave at once, and on a full machine 12 did, eight times of eight. A node allows such a burst only if its last reading of the cores showed time to spare, and a quiet node keeps a reading from its own start. The set-up now keeps the node turning until its cores are half idle. Niced builds count as busy too, so it cannot set up beside them.

### The calendar

With the clock 400 days ahead, the fixtures' tests failed in four ways. A remittance's cover lapses after a day, an approval after a week, a payroll then shows row by row, and an invoice expires after a month. The first would have failed CI two hours later. Run them once with a clock that is ahead after each new recording.

## Four cases for each core

With five, the ordinary cases kept their twelve cores 72% busy, and all 1,638 ended as expected in 457 s. When the host then took a
third of the machine's time, nine of the first 535 failed, several after taking four times as long. They are not the longest
row of the wave, so four for each core costs no time. That it rides out such a host has not been shown.
