# One account's flood, and everyone else's payments

A customer with no money can send batches for ever: each line is refused, at no cost to it. The lines filled the one queue in front
of the logic, and their parsing filled the API's thread. Another account's payments waited behind both.

## Options

| Option | Why, or why not |
|---|---|
| A rate limit for each account | Any number is too low for a payroll or too high for a small machine, and it refuses work while the node is idle |
| Stop reading a batch while its lines wait | It moves the queue into the socket, where nothing is refused and delay has no bound |
| **A line for each account, served in turns** | Chosen. One account alone still gets the whole node, and only the one that floods is refused |

The queue gives each party eight requests a turn, and the logic takes 64 at a time, so a newcomer waits for no more than those.
An account parses one slice of lines for each pass of the API's scheduler, however many connections it has. The first two options were not measured.

## Figures

Two nodes, a hub and six mirrors on loopback, in `release` builds, on 32 cores that had a load average of about 30 from other work.
One account pays every 20 ms for 5 s while another sends endless batches. Each cell is the median in milliseconds, of two runs made alternately.

| Batches | One queue | Turns |
|---|---|---|
| None | 8.5, 10.7 | 12.6, 11.4 |
| 8 | 171, 161 | 39, 47 |
| 100 | 267, 296 | 44, 40 |

The two builds differ in more than this change, so the first row says nothing about its cost.

## A wrong guess

The first version held the account's turn across a `yield_now` in the batch's own task. In a debug build, eight batches then still cost 194 ms,
though 100 cost 41 ms, because past 64 connections the API has more threads. Hyper polls a response's body again within one poll of its task,
which ends the yield at once. The turn is now given up by a task of its own.

# A short account's split held only by chance

Two checks of Jain's index failed on commits that touched no funding code, since any change of bytes gives the simulator other dice.
It was no regression: 0873548 misses 0.95 on some seeds of every network below. [Funding](funding.md) has the design that this changes.

| Network | What it is |
|---|---|
| Small | The 16 nodes of `crates/lab/tests/simulator/shortage.rs`, with a third of the money |
| Middle | `short-account.toml` with `sizing = "operator"`, 60 nodes, 4 hubs, 12 methods, 6 countries, 2,000 packets a second and 41 s |
| Large | `short-account.toml` with `sizing = "operator"`, cut to 41 s |

## Who got too little, and who too much

A trace of each lane's grants against its share put most of the error in loans, and little in the sharing of income.

1. **A lender gave up its open credit and kept its reserve.** So it could relay no large packet until the next draw, though it had the money. On the large
   network eleven idle lanes of one account thus wanted money and got none, which made most of the fall to 0.936. A release now comes out of the reserve.
2. **A lender's claim was forgotten** in the first round in which it wanted nothing, and most lend while idle. An absent claim now keeps its deficit.
3. **A loan was free to the borrower.** It now counts as the lane's share. This was tried before and gave 0.87, but that was without the other changes.
4. **A light lane borrowed in every batch.** Small packets ate each part of its loan, so it stayed stalled, and it got 2.9 times its share.
   A lane that is ahead of its share now borrows only if the account's income is under four large packets in 5 s.
5. **The richest lane lent first,** though it was in use and idle ones had credit. Idle lanes now lend first.
6. **A lane stopped asking at three quarters of its target,** even when it was behind. It now asks until it has caught up.

## Options

These seeds were used for tuning. Two of the middle network's dominate its mean, so the median is given where it was taken.

| Middle, seeds 1 to 12 | Mean | Median | Under 0.95 | Under 0.97 | A wait over 3 s |
|---|---|---|---|---|---|
| 0873548 | 0.908 | | 4 | 5 | 1 |
| Before | 0.943 | | 4 | 6 | 1 |
| 1 alone | 0.953 | | 2 | 6 | 1 |
| 1 to 3 | 0.926 | | 3 | 3 | 1 |
| All but 4 | 0.943 | | 2 | 2 | 2 |
| All but 2 | 0.912 | 0.977 | 3 | 3 | 3 |
| All but 5 | 0.939 | 0.983 | 3 | 3 | 2 |
| All but 6 | 0.945 | 0.985 | 2 | 2 | 2 |
| **All** | 0.940 | 0.988 | 2 | 2 | 2 |

| Small: a lane that is ahead of its share may borrow | Seeds | Mean | Worst | Under 0.95 | |
|---|---|---|---|---|---|
| Always, on 0873548 | 1 to 40 | 0.984 | 0.751 | 2 | |
| Always, before | 1 to 40 | 0.980 | 0.753 | 4 | |
| Always, with 1 to 3 | 19 to 42 | 0.983 | 0.858 | 2 | |
| Never | 1 to 42 | 0.995 | 0.978 | 0 | A light lane in an account with no income stalls, which a test forbids |
| What other lanes can spare | 19 to 42 | 0.991 | 0.902 | 1 | |
| **If the account has next to no income** | 19 to 42 | 0.994 | 0.978 | 0 | The trial counted loans as income. The kept form does not |

## Seeds that were run only afterwards

| Network, seeds | Program | Mean | Worst | Under 0.95 | A wait over 3 s for the largest packet |
|---|---|---|---|---|---|
| Small, 201 to 240 | 0873548 | 0.988 | 0.805 | 1 | 9 |
| | After | 0.991 | 0.846 | 1 | 13 |
| Middle, 201 to 212 | 0873548 | 0.831 | 0.375 | 7 | 7 |
| | After | 0.832 | 0.473 | 6 | 6 |
| Large, 101 to 103 | 0873548 | 0.957 | 0.927 | 1 | 0 |
| | After | 0.978 | 0.967 | 0 | 1 |

The gain is much smaller here than on the tuned seeds, and only the large network shows it clearly. `shared-capital-looks-unfair` gives 0.99,
and `lender-loses-its-share` 0.999. Without operators' sizing, the large network's seeds 101 and 102 give 1.000. With eight nodes short the longest wait is 14.4 s.

## What it costs, and what is left

- A light lane that may not borrow waits longer for the largest packet. No seed of the 40 left one 3 s without a mean packet's credit.
- An idle lane that lent much is repaid ahead of heavier lanes when it comes into use. That was not measured with many waking at once.
- The small network's one miss is a nearly full lane that got 0.74 USD against a share of 0.24. The index weighs it like any other lane.
  The likely cause is the timer for small top-ups, which also runs in a short account. Stopping it there was not tried.
- In four of the middle network's misses, 30 or more lanes of one account had given back all their credit and got none again. Where that was traced, on seed 11,
  large bundles had borrowed it, and idle lanes were then left out as [designed](../docs/internals/funding.md#when-the-account-is-short).
- On the large network's seed 103, all three lanes of one account waited 4.7 to 6.3 s, each with its exact share. That was not traced.
  On seed 102 some lanes in use got little or nothing without lending, perhaps because the node's targets are under the lab's parts of the capital.

## One lane could sink the index

The index still went with the dice. At one commit, `eight-short-nodes-starve-a-lane` gave 0.091: one lane in 897 had got 434 KES against a share of 4.
A lane that gets too little costs at most its own part of the index. One that gets too much has no such bound. Traces of each lane's grants, share and lead showed four causes.

| Cause | Rule now |
|---|---|
| A lane that was behind by any amount, or met the timer for small top-ups, claimed all its room | While any lane asks, a fuller one only catches up |
| The least grant grew with what a lane had been granted, repayments included. So a repaid lender took lumps | Repayments do not count |
| A loan put its borrower ahead, and nobody behind. A lane that came later was repaid for it | Those that ask at the time have a share in it |
| A light lane waited for a whole large packet's turn, which may be more than its share of the shortage | Its turns are an ordinary packet's worth |

| Small, on eight seeds chosen for being bad or in a test | Mean | Median | Under 0.98 |
|---|---|---|---|
| Before | 0.965 | 0.969 | 5 |
| The first three rules | 0.962 | 0.981 | 4 |
| And the fourth after 2.4 s without a large packet | 0.987 | 0.998 | 1 |
| **All four** | 0.988 | 0.999 | 1 |
| And no turns at all for such a lane | 0.989 | 0.999 | 1 |

The first three were not measured one by one. The tests' four seeds now give 0.999. With eight nodes short and the third row's rules, seeds 1 and 2 went from 0.091 and 0.959 to 0.975 and 0.991.
The large network's seed 1 gave 0.984 before and 0.981 after.

**Loans are still the weak point.** The middle network's seeds 1 to 6 went from a median of 0.975 to 0.984, but their worst fell from 0.930 to 0.613, and two are under 0.95 where one was.
There a light lane borrowed one large packet in an account with no income, which was 7.5 times its share. The promise of credit within 3 s demands that loan, and the index counts against it.
A lender that is never repaid in full scores zero, which keeps the small network's seed 11 at 0.938.

## A thin relay's money lay at the hub

`thin_money`'s relay has 8 s for each payment, and took up to 8.1. Traces showed most of its money waiting at the hub to make up a large packet, or going by weight to lanes that sent nothing.

| Rule | Payments over 4 s, for each seed of the rig | Slowest |
|---|---|---|
| Before | 25 | 7.4 s, and 8.1 without the four rules above |
| A refusing lane borrows what it carries in a second | 26 | 8.2 s |
| Any lane borrows back its floor | 31 | 9.0 s |
| Income goes to dry lanes first | 12 | 7.5 s |
| Money waits only for what is uncaptured | 5 | 4.6 s |
| **Both of the last two** | 0 | 3.9 s, on six seeds that were run afterwards |

## One miss was the meter's, and loans remain

The small network at nine tenths of its money gave 0.919 on seed 1, with no loan at all. A light lane was topped up while nobody else asked. The meter saw that up to 50 ms after
the hub's answer, when a burst had given a heavy lane a demand, and so gave that lane most of the share. It now counts a grant when the node orders it. Waits are sampled as before.

| With that meter, and the same engine | Seeds | Mean | Worst | With the old meter |
|---|---|---|---|---|
| Small, nine tenths | 1 | | 1.000 | 0.919 |
| | 301 to 316 | 1.000 | 0.997 | |
| Small, a third | 301 to 312 | 0.996 | 0.978 | |
| `short-account.toml`, eight nodes short | 301, 302 | 0.981 | 0.977 | |
| Middle with default sizing, eight nodes short | 1, 2 | 0.757 | 0.655 | The same |

The last row is real. Its accounts have about ten lanes and next to no income, so nearly every grant is a loan, and loans go by need: to a customer's bundle, or to keep a lane alive.
A busy lane got up to 7.6 times its share. A lender that comes into use and is not repaid in full scores zero. These rules were tried on it, and are in [a patch](fair-shares-loan-rules.patch):

| Rule | Seed 1 | Seed 2 |
|---|---|---|
| None | 0.860 | 0.655 |
| A: loans go first to the lane that is furthest behind, and not to the oldest | 0.666 | 0.792 |
| B: a lane that is ahead never borrows to stay alive | 0.887 | 0.741 |
| D and E: a debt outlasts a moment of plenty, and income repays lenders first | 0.871 | 0.569 |
| All, and C: while others ask, no loan passes the lane's deficit | 0.946 | 0.600 |

None was kept: two seeds cannot tell their gains from the dice, and none reaches 0.95. Not tried: asking idle lanes for enough to match each loan with a grant to every lane that asks.
