# Checks that were changed after 36b49651

Read up to 9d7cf304, with 9c2a9204, 36cdb849, 1eab5f95 and 38fbdaa6, by a second reader who wrote none of them. From diffs and sources only: nothing was built or run.
"Could hide" means that the check would pass such a fault, not that the fault exists. A star marks a change that its commit's message does not point out.

## Eased

| Commit | Check | Reason | Strict form |
|---|---|---|---|
| 8e1631d2 | The audit's `flow` | Each copied payment to a hostile receiver allows its whole amount again, whether or not it was taken twice, and the sum has no bound. No audit, world or checker holds a node to `copy_limits`: only tests on the rig do. Could hide: receivers that cost a node more than that limit. | Allow only each payment's final `taken_twice`, and at most the highest limit that the node had. |
| ca500743, 5b592b50 | A world's wait for a swallowed flight | The old wait was wrong, since such a flight stays overdue by design. But 90 s after the work, all links of every swallower are now reset if any script still runs, for any reason. The first port asked for an abandoned payment beside it. Could hide: a pending payment, a payout or a lane that stalls until a new connection. | Reset only links on which the witness has an overdue flight, and first fail on any payment that is pending past its timeout. |
| b07f5765 | The witness's late Fulfill after a notice | It need not count for any of a sender's own flights, though only an overtaken one drops its notice. Could hide: a sender that forgets a notice with no second copy, so that its peer is not paid. | Only for payments whose log shows a second copy. |
| c00e804d, e9ad071f* | The store in a world's backups | Two in three nodes with a backup now drop history. Their store is slow or fails 16 times less often for each request, though its objects are smaller. Until their first edition, three in four losses of their site are skipped. Could hide: faults of retention behind a store that lags. | Keep the old store for some of those worlds, and demand there only that nothing is lost. |
| 520365a7 | The checker's twin of 0873548 | The fenced folder is always emptied, though that release only sometimes refuses it. Could hide: an upgrade that fails on such a folder. | Empty it only after that refusal. |
| c66fb203* | `swap` in the tests of a maker's desk | It asked for `Complete`, and now for no `failure`. Could hide: a swap that stays pending. | Ask for both. |
| a4e10cc3, 14dc5120 | `closings-crawl-after-outage` | Its set-up failed as the node's window changed. It got quiet cores, failed there too, and now has eight tries. Its limits stand. But a try is also repeated if "a new payment to c" fails, which comes after the outage and is no part of the set-up. Could hide: a route that stays dead after most such outages. | Repeat only when under 1,800 payments have left. Any failure after the restart is final. |
| 9d7cf304 | `eight-short-nodes-starve-a-lane` | It failed, with Jain's index at 0.944 against 0.95, and is now listed as an open bug. Its limits stand, but the runner excuses every verdict of such a script. Could hide: a violation in its audit, or a lane that starves. | Fix the split. Until then excuse only the index, in a form of its own. |

Since then a65b58fd has restored c66fb203's check, and 1af44814 that of 520365a7. [Five more](#five-that-were-restored-later) followed, and [the world's four](#the-worlds-four). The rest are open.

## Doubtful

| Commit | Check | Reason | Would settle it |
|---|---|---|---|
| f7f99187 | `crashes-halve-a-lanes-room` | It got quiet cores after its verdict failed. Two runs under unlike load cannot be compared, but nothing now asks this of a busy machine. | Run both halves at once, under load. |
| 583333ca | The witness's `cap_in` | Its guess among look-alikes was wrong. Now those that came on two lanes take nothing of either cap, and early or restarted ones may end at any time. A hostile peer chooses to send them. An open bug was closed by this alone. | A broken rule that ignores `cap_in` for repeats, and is caught. |
| 111838ed | A world's doubt | Rightly the operator's, but the hop that replays may be anywhere in the world. | Only if it was on that payment's route. |
| 217878e8 | The world's treasury | It now leaves what scripts paid in, on top of the reserve that was added for them. So nodes are short less often, unless the scenario asks for it. The other two ports are confirmed. | Drop that reserve. |
| f1c8b5a0, c7d58d05 | What a drill costs | Delayed frames cause no round, and light nodes share fewer mirrors. No limit changed, but a gain over an older drill is partly the lab's. | Time both programs with the same lab. |

## The eighth reading's eased checks

| Commit | Found |
|---|---|
| 73d83214, a1a50606, addc0fb3, 69bbde53 | Restored, by d3fd4d88, d5c747e9, 9acc46bc and e5545e61. Makers keep the wider limits in worlds whose grave faults come later |
| "Tell a payment soon that its hub is down" | Restored for scripts, in 23eb6857: a fault must have struck the hub or an end. The scenario's own clients repeat it unchecked |
| a79ae8d2, b7c24a69 | Restored, as an upper bound and not exactly: the lanes' sums include forwarded flights |
| 904a968d | In part. The credit ends with each round, but 300 edges a request are still free and not measured |
| afea7cc8 | In part. 54 lines still use `layer`, some for layers that only edit frames: `deny` and `strip` in `payments.rs`, and `refuse` in `stripes.rs` |
| 36b49651 | In part. Fewer tries count, but each still allows the whole amount |

## Five that were restored later

| Commit | Now | Found |
|---|---|---|
| 8e1631d2 | `flow` allows the least of the copied payments to hostile receivers, the limit, and what the node shows as taken twice. That last is the node's total, and is not added up again from its payments | Nothing |
| b07f5765 | A notice is excused only if the node says that this very flight was overtaken when it came | Nothing |
| 36b49651 | An invoice is also held to what the receiver's witness saw come for it and not be rejected, each packet once | Its first form forgot that a receiver may convert, and accused two worlds. What it converts is allowed the market's play of 15% |
| `closings-crawl-after-outage` | A new payment that fails after the restart is the verdict | |
| 583333ca | The broken rule `admit-repeats-over-the-cap` is caught | It was missed at first, because rule 6 refuses the same bundles, so the fault now drops both. Look-alikes that come early or on two lanes still take nothing of `cap_in` in the witness |

## The world's four

| Commit | Restored by | Now |
|---|---|---|
| 5b592b50 | 8e699f27 | Only links with an overdue flight are reset. A payment to an honest node that is pending past its timeout fails the world first |
| c00e804d | a5a2d7a4 | A third of the worlds that drop history have the old store until their faults end, and lose their site without waiting for an edition. That found [a false alarm](bugs/dropped-history-shown-as-damage.md) |
| 111838ed | 064266d6 | The hop that replays must be on the payment's route |
| 217878e8 | 46e3a096 | In part. Makers keep the reserve where payments must pass, since they pay the scripts' swaps with their own money |

## Confirmed

| Commits | Why |
|---|---|
| 9acc46bc, d5c747e9, d3fd4d88, 7536482b, e5545e61, 92e6d2e3, 782f01e2, fac16ed7, 01598032 | Stricter, or more faults. |
| bd0a1cbc, d1d91a3b, 0f662823, b38b8835, 90aacce4, 85ba4829, 0e627e52, 46e8a313 | The product's rule changed, and the new outcome is pinned. |
| 5d92f10f, 3dae4adc, 23225287, 184dd59a, e5e91db2, 73b22a3c, c04015b4* | The check or its wait was wrong, and it is still exact. |
| 1eab5f95, 38fbdaa6, 4642138e, 86e0f74c, 3e73a12f, 5eedcf9f, 78985cc5, 9478196c, 32c23ac0, 1c5f84db, fa90780b, 8d4832f6, 6fb6547e, fca0f0de, fd18ca56, 81939ab1, ba0248eb | The same demand through a changed interface, format or guide. |
| 36cdb849, f572a360, 8d9bc10d | What they excuse applies only to remittances, which have checks of their own. |
| 5695afe3* | A refusal costs the simulator 6 µs and not 160, against [4.5 measured](node-window.md). The window's new tests ask that it opens again. |
| 549e71de | A run with such a missing record fails anyway. |
| b1105778, 91a92dbf, 8e1c17d3, 80442b33 | Only the schedule or the set-up changed. |
| 32dc5084, 12651858 | Timings with no limit. Both programs get the same work. |

The other commits only add tests, follow a renaming, or change no check.

## Up to 06fa9428

Another reader confirmed 5446c787 and 7b580a40. Two are eased:

- eeb58d68 makes two indices of fairness an expected failure, which hides any further fall. While the first misses, the second is not run.
- 4f6b92e0 drops the floor on a week's spread. The first trade has one again, and the low figure is [an open bug](bugs/treasury-may-overshoot.md).
