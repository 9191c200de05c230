# Changed checks, part 17

A second reader who had written none of these read them, and ran none.

| Change | Verdict | The strict form |
|---|---|---|
| The world charges a listed repeat again after trouble with its store, or once it has left the list (df215fec) | Weaker. One slow point now excuses a node that takes the charge, never tries it, and lists it again at its timeout | Demand an attempt, unless a jump or the store's trouble covers the whole timeout |
| The world decides again after a jump (df215fec) | Weaker. It repeats after any refusal | Repeat only after "could not be made again" |
| At least a dozen scripts of hostile peers still attack with a Prepare marked `resent` (26529b94), such as `question-outlives-its-relay`, `question-doubles-a-crashs-ceiling`, `padded-questions-fill-memory`, `plain-replay-wipes-doubt` and `new-swap-as-repeat-passes-makers-limits` | Weaker. That gets F01 at once, so they no longer reach the limits that they name. The same fault by way of `Open` would pass them | Done: they ask with `Open`, which is how 0.5 read such a bundle. The lab's `blame.rs` still sends marked ones |
| `returned-rows-cancel-is-repeated-after-upgrade` runs 0.5 (26529b94) | Weaker. Both cancels now exit with 0, so none is repeated. What 7ee4699c stored can still meet this release | Done: 7ee4699c makes the data, and all are upgraded together |
| The other scripts that moved to 0.5 or went, and their set-ups (26529b94, 1e40bc63, 7a8b8ec1) | As strict, for the pairs that can still talk | |
| A node that can move has a witness for each life (c665e3fd, 63a03549) | Stricter for fees, and for a node that moved, whose witness was dismissed. Weaker for one that only restarts in such a run: a life may begin with any planned fee, and the loss to prices is the largest of its lives | Add the losses that fall in one window, and begin a life with the last fee that was confirmed |
| The witness lets a notice be taken back when its Fulfill came before the answer (11294615) | Looser, and rightly. It still takes a notice, a crash before the Forget, and the next hop's Reject | |
| `restarted-receiver-refuses-firm-quote` gives the receiver a hub of its own (b55f497f) | Weaker. `--down` asks once and not 20 times, and nothing asks between the receiver's start and its link | Ask throughout |
| The fixtures' tests outlive a cover (df91b02d) | Weaker. Once a fixture is a day old the test writes `covered` itself, so a migration that drops a live cover would pass | Start the node with its clock at the fixture's time |
| 9993feab, c19e3e98, b065e82f, c3956470, ab4ef993, 4764af01, 05e3091a, 3afb74ec, e121dff6, 7f61c5f1 and dd90c005 | As strict | |

## The restores' fixes on real processes

These faults showed. All but the last are in 0.5 too. The first and the last are fixed, and the others are [known issues](../README.md#known-issues).

| Steps | What happens |
|---|---|
| A [grown payroll's](bugs/grown-file-loses-its-approval.md) approval is repeated, and the node is restored again before the finish, losing nothing | The payee gets 200 for 100. The note of the unknown approval is kept under the first restore |
| [Both ends lose a payment](bugs/both-ends-restored-pay-twice-unnoticed.md), and it is paid again. The receiver is restored again before its credit, or loses that credit | `deposit --lost` is refused, and nothing shows the second payment. Only a receipt since the latest restore counts as one |
| Both ends lose a return, and either runs 0.5 | The customer gets 40 for 20, with no review. A receiver on 0.5 also gives a second till what the first had taken. The manual names neither limit |
| Both ends lose a payment, and its repeat ends in part before the credit | The payee has it all, and the payer is told to pay the rest |
| The amount of a `deposit --lost` that follows the repeat is mistyped | The review has that amount, from equity. `reverse` succeeds, takes back 0 and leaves it. The right credit is refused |

These held:

- Eight of the fixes' scripts, with the restored node killed after each of its operator's requests.
- A credit under the same key and under new ones, before, during and after a repeat, and a review that is returned twice.
- The seal of an arrival, with pieces, a restored sender, a credit before or after the return, and a second restore.
- Noted takes, paid-outs, cancels and `--taken`, before and after the finish, with an early release, and over a second restore.
- A return or cancel that both ends lost, with a second restore of either.
- A repriced repeat, with both nodes killed, and with a receiver on 0.5.
- A grown payroll whose receiver is away at the finish or runs 0.5, and a remittance that both ends lost whose sender runs 0.5.
