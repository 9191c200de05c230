# The first build

## The problem

The README's first command was `cargo run --release -- demo`, which built for about 20 minutes on two cores. The aim was 10.

A review proposed the `dev` profile, and estimated 12 minutes for that, and 7 after four changes to the crates. **That was wrong.** On a busy 2.8 GHz Xeon, `dev` took 2,875 s of CPU, which is 24 minutes of two cores. Tallow's own crates took 1,636 s, with their debug assertions, line tables and unwinding. Dependencies took 1,018 s, and about 400 of those went to optimising macros, since `package."*"` applies to them too.

## Options

Each inherits `release`. All were built once from nothing, side by side, each on two cores of an AMD EPYC. The first had eight. The demo then ran three times on two cores.

| Profile | Build, s | Its CPU, s | The demo's p50, ms | Its CPU for a payment, ms |
|---|---|---|---|---|
| `release` | | 1,724 | 20 to 40 | 5.4 to 5.6 |
| Level 1 | 597 | 1,130 | 30 to 49 | 6.1 |
| Level 1, and `lto = "off"` | 481 | 906 | 51 to 60 | 7.1 to 7.2 |
| The same at level `s`, or `z` | 476, 449 | 898, 843 | 48 to 67 | 7.2 to 7.6 |
| **Level 1, no LTO, and the command, drills and lab at 0** | **401** | **754** | **63 to 77** | **8.1 to 8.6** |
| The server at 0 too | 367 | 686 | 72 to 101 | 9.1 to 9.4 |
| The engine at 0 too | 337 | 626 | 120 to 166 | 10.3 to 10.7 |
| Level 0, but for a node's own crates | 351 | 658 | 126 to 143 | 10.2 to 10.4 |
| Level 0, but for the journal, the network and five libraries | 285 | 527 | 240 to 320 | 11.3 to 11.6 |
| Level 0 | 272 | 498 | 885 to 1,040 | 12.5 to 14.0 |

So level 1 saves 594 s of CPU, the end of the LTO among a crate's own units 224 s, and the three crates that a payment hardly enters 152 s.

All delivered every payment but level 0, which failed 5 to 15% of them, and 73% on two cores of the busy Xeon. Its profile is flat: 57% of its time is in unoptimised `core` and `alloc`, so no single library can be singled out.

The chosen profile is the cheapest whose median stays near the release's. It is a profile of its own, `demo`, so the tests that time real processes keep their build.

Its build took 1,019 s of CPU on the busy Xeon, or eight and a half minutes of two cores. There the demo delivered every payment on two cores, twice, with a p50 of 83 and 94 ms.

## The guided build

`deploy/build-pgo.sh` now also trains on light nodes with standbys, splits off cold blocks, uses thin LTO, and can install its program. Addresses stay random.

The drill was `ten-thousand.toml` with 150 nodes in three groups, at `--rate 6000` for 20 s. The two programs ran side by side on five cores each of the EPYC, three times. All was delivered, with clean audits.

| Build | Wall time, s | Its CPU, s | The mesh's CPU for a payment, µs |
|---|---|---|---|
| `dist`, on four cores | 843 | 1,622 | 6,277; 5,824; 5,857 |
| Guided, on five cores | 822 | 3,358 | 5,208; 4,883; 4,962 |

That is 15 to 17% less. **What each part gains alone is not known, nor what random addresses cost.** Those variants had fat LTO, and were stopped in their second build after 21 minutes. `-C relocation-model=static` alone does not build the crate `crc-fast`. With `+crt-static` too it gets past that. Repeat them with thin LTO.

The allocator's settings moved from `.cargo/config.toml` to the symbol `malloc_conf`, so every way of installing has them. AWS-LC's jitter source can be turned off only by a variable, so an install from a git URL still pays 40 ms at each start.

## Not done

Moving the simulator to a crate of its own, and putting the OpenAPI derives behind a feature. At level 0 the whole lab takes 36 s of CPU, and `utoipa` with its macros 16 s, so neither could save much.
