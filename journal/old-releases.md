# Talking to one release only

## The problem

0.5 talked to 7ee4699c and 0873548. That took a second way to ask for answers, a second way to tell of captures, four
feature bits at the mirrors, and fallbacks in the command that went by an error's English. Each would have had to be
carried through the redesigns of overload, rounds and failover. It also kept one bug of rank 1 open: an old hub cannot
say that it lacks proof of its data, so a restored node believed its count.

## What was decided

| Where | Now |
|---|---|
| A link | The `Hello` must name `Open`, one seal and delays. Otherwise the link is closed, and the log names the peer once. Marks and notices stay a peer's choice |
| A Prepare marked `resent` | F01, like any other malformed bundle |
| A mirror and its client | Each demands all four bits of the other. 7ee4699c has them, so only older ones are refused |
| A hub | One that does not say whether its data is proven is refused |
| The command | No fallbacks |

Kept, since stored data needs them: `Inquiry` for format 3's doubts, the replay of its stakes, and the mark on a flight
that an old release had asked about. Kept, since they only refuse: the checks of what a far receiver's announcement says
that it can do. A receiver of 0873548 can still lie behind a relay of 0.5, and would take a remittance without seeing its payee.
A hub also still refuses an old command that would hide a withdrawal's warning.

## Options for `resent`

| Option | |
|---|---|
| Close the link | The least code. But about twenty scripts of hostile peers send such bundles and wait for the answer, so each would have needed a new form |
| Treat it as an `Open` of one id | That is the old code |
| **Refuse it** | Three lines. A second reader found that those scripts then stopped at the refusal, short of the limits that they test, so their harness now asks with an `Open` |

## Checks that changed

A script that ran an old program beside a new one now runs 0.5 there. One that only needs old data upgrades all its
processes together. `withdrawal-outruns-a-capture` pauses its peer for 20 s and not 7, since 0.5 rides out 7.
`rolling-upgrade-of-each-layout` has 0.5's layouts, in which a standby has a mirror beside it. These went, since their case can no longer arise:

| Check | It needed |
|---|---|
| Every `--as-previous` form, and `peers/overdue-bundles-outweigh-their-count` | A link without `Hello` |
| Three tests in the lab's `previous_release.rs`, and one each in `one_seal.rs` and `delays.rs` | A link that lacks a feature. One new test shows that such a peer is refused |
| `journal/retention-begins-with-old-mirrors` | A mirror without floors |
| `operations/upgrade-with-standby-loses-edit`, `config-edit-cannot-be-told --upgrade` | A rolling upgrade from 0873548 |
| `flights/upgrade-after-crash-blames-honest-peer --released`, and the plain form of `restores/erased-sender-cannot-prove-a-cancellation` | A peer of 7ee4699c. The latter's `--insist` is now its plain form |
| `settlement/hub-statement-leaves-out-holds --old-hub` | A hub of 0873548 |
