# One random world

The project's random tests found about 13 of its 686 bugs. They were three worlds that never met: scenarios had makers and
hostile peers, `edge` had ILP clients, and `trading` had invoices. None set `accept_loss`, and seven runs in eight had at most 4 s of traffic.

## The yardstick

Twenty old fixes were drawn before any of the world was written. Each is taken out in turn, and the world should notice.

The 642 pages of `journal/bugs` at 0873548 that have a "Fix" were sorted by name, and shuffled with Python's
`random.Random(20270108).shuffle`. These are the first twenty whose fix is in the engine, the ledger or the journal, and in no
mechanism that was about to be deleted (repeats, questions, ceilings, trials, blame, mirrors' write-offs, and the sifting of configs).

| Place | Fix |
|---|---|
| 1 | released-debt-counts-as-equity |
| 3 | busy-lane-fails-exact-payments |
| 8 | rewind-skips-raise-after-accept |
| 10 | restored-mirror-lets-fenced-primary-commit |
| 12 | hung-peer-leaves-status |
| 13 | closed-name-inherits-unpaid-packets |
| 14 | standby-trusts-mirror-that-went-back |
| 15 | unreachable-maker-counts-as-room |
| 16 | listed-pending-is-forgotten |
| 18 | chain-of-makers-multiplies-spread |
| 19 | restart-forgets-stranded |
| 21 | crumb-of-invoice-cannot-be-paid |
| 23 | whole-limit-is-rounded-down |
| 24 | healthy-standby-raises-mirror-alert |
| 25 | defaulted-request-matches-any-method |
| 26 | fee-skips-room-check |
| 27 | written-off-piece-strands-rest-of-refund |
| 28 | replaced-hung-mirror-stops-start |
| 29 | longer-prefix-takes-route |
| 30 | free-rejects-cut-honest-link |

Places 2, 4, 6, 7, 9, 11, 20 and 22 are fixes in the server, the console or a command. Place 5 is a repeat's, and 17 is blame's.
