# Exact shares of a short account

[The form that was kept](#the-form-that-was-kept) is at the end of the trials below.

The design pays exact weighted shares in every batch, and repays lenders before any lane gets new money. Nobody borrows while two lanes ask, unless the relay is thin.
A dry lane saves its own grants, and a lane in use aims at its whole part of the capital. It deletes turns, leads and the accounting of loans.

Figures are Jain's index in the simulator, with eight of 60 nodes short and limits that operators set, one run each. Steps add up.

| Step | Seed 204 | Seed 206 | Seed 309 |
|---|---|---|---|
| Before | 0.484 | 0.605 | |
| Exact shares alone | 0.376 | | |
| No loans while the account drains | 0.951 | | |
| Lenders first | 0.888 | 0.365 | |
| A stricter test of draining, and no accounting of loans | 0.951 | 0.960 | |
| Full targets for new lanes, and a dry lane saves | 0.996 | 0.994 | 0.864 |
| No loans unless thin, and targets no less than the parts by weight | 0.999 | | 0.998 |

The last step failed 149 of the 300 seeds of `endings/little_money.rs`: a customer's payment failed though the money covered it.
Lending again when no other asking lane has carried anything for 3 s mended all of them.

## That form, on seeds that were not tuned on

| Network | Index | Under 0.95 |
|---|---|---|
| Operators' limits, seeds 401 to 414 | 0.934 to 0.998 | 3 of 14, against 18 of 18 on other seeds before |
| Default limits, five seeds | 1.000 | None |
| `scale/loans-skew-short-accounts` | 1.000 | |

**It lost on `scale/shared-capital-looks-unfair`,** which holds today. The index there fell to 0.92, by one light lane with five times its share.
And the heaviest lane of another account waited 13 s for a packet's credit, against 3 s, though it had its exact share. The form before the last step let it wait 17 s.

## With savings

A count of each lane's top-ups showed two causes of such waits.

1. **Small packets eat a share that is paid in crumbs.** One lane got 1,997 USD in 149 top-ups, and went 26 s without 20 at once. So a starved lane's share was made to add up at the hub, to a large packet or for 2.4 s.
2. **A lane that spent its credit gets nothing while lenders are repaid.** One got 6 USD, where its share of all top-ups was 349. The index scores that as perfect, since it leaves repayments out. And any new money for that lane would score each unpaid lender as zero. This was not mended.

| Network, simulated once a seed | Index before | With savings | Longest wait before | With savings |
|---|---|---|---|---|
| Eight of 60 short, operators' limits: seeds 1 to 8 before, fresh 601 to 606 after | 0.44 to 0.75 | 0.928, and five of 0.966 to 0.990 | 23 to 30 s | 27 to 30 s |
| Default limits: 1 and 2 before, fresh 601 and 602 after | 0.87, 0.93 | 1.000 | 20, 23 s | 24, 26 s |
| `loans-skew-short-accounts` | 0.938 | 0.996 | 26 s | 28 s |
| `eight-short-nodes-starve-a-lane` | 0.982 | 0.999 | 16 s | 19 s |
| `shared-capital-looks-unfair` | 0.973 | 0.992 | 2.6 s | **8.0 s** |
| `short-account.toml`, seed 918 | 0.993 | 0.994 | 2.7 s | **9.3 s** |

It is much fairer, but the longest waits grow. The form just before it ordered two to three times as many top-ups, and gave 0.872 and 0.930 on two of the seeds 501 to 506.
On the worse, three light lanes got over four times their shares, two of them in accounts of two lanes. That form also saved in a lane's reserve, which doubled a light lane's wait.

## With advances

A trial on 2a66b836 had all of the above and one more rule. A lane that has lacked a large packet for 1.8 s is advanced the rest of it, oldest first, and repays that from its share.
Its lead may not pass a quarter of the new money that it has had. The index compares ratios, so a lead of one packet for every lane would be several times a light lane's share.

**Its last form brings both waits back to 2.6 s,** on the two runs that it was tuned on. Its one fresh seed missed the index.

Each cell is one simulated run: the index, and the longest wait. Only seeds 701 to 704 were fresh.

| Form | `shared-capital-looks-unfair` | `short-account.toml`, seed 918 | Eight of 60 short, operators' limits |
|---|---|---|---|
| Advances | 0.981, **7.6 s** | | 601: 0.984. 603: 0.968 |
| Lanes that ask also lend for them (`L`) | | | 601: 0.962. 603: **0.920** |
| And the quarter counts a share of all income, repayments too (`LG`) | 0.982, 2.6 s | 0.973, **9.8 s** | 601: **0.941**. 603: **0.903** |
| Advances, and a lender has one packet back whatever its weight | | 0.990, **8.1 s** | 701 to 704: 0.976, 0.965, 0.986, 0.977 |
| All of those, and an advance is only the narrowest lane's packet | 0.979, 2.6 s | 0.982, 2.6 s | 701: **0.944** |

With eight short, the longest wait stayed at 27 to 29 s in every form.

A trace of seed 918, in the third form, showed two causes. Both are in one account, which owed 5,500 USD in payouts at once.

1. **Idle lenders are repaid by weight.** Of the 27 lanes that waited over 3 s, 25 sent nothing in the whole shortage. The payouts took nearly all their credit, and each weighs a thousandth of the account. Their shares are exact, so no order of fair queueing would help. In the fourth form five lanes waited over 3 s, and none was overdue by more than 2.3 s.
2. **A wide lane's large packet is many of its usual ones.** The node took about 300 USD for one lane's large packet, where the lab measures with 20. The lane got 300 at once, spent it, and had nothing for 6 s while it repaid.

`L` and `G` each cost index.

## The form that was kept

It is the last form above, with five changes. The first two came from reading, and the others from traces of seeds 603 and 701.

| Cause | Rule now |
|---|---|
| Every lead was forgotten while lenders were repaid, so advances had no bound | Leads are kept |
| One unit of the hub can be many times a light lane's share | Shares are rounded down, and the rest goes to whoever is first to earn half a unit |
| An advance scored every unpaid lender as zero | A lane passes the lenders that have had no new money only if it outweighs them all |
| A lane that paused for 3 s lent to one with a third of its weight | It keeps its share until it is idle, after 10 s |
| With wide limits and few samples, lanes saved for 170 USD where packets were 20 | They save for at most half as much again as the largest packet seen |

With only the first two, seed 701 gave 0.927. Without `L` and `G` it gave 0.933, and the wait in `shared-capital-looks-unfair` was 5.3 s. So those were kept.

| Network, one run a seed | Index | Longest wait | Longest unfair wait |
|---|---|---|---|
| `short-account.toml`, and its seed 918 | 1.000, 0.990 | 2.6, 2.7 s | 2.6, 2.7 s |
| `shared-capital-looks-unfair` | 0.982 | 4.2 s | 2.6 s |
| `eight-short-nodes-starve-a-lane` | 0.999 | 19 s | 13 s, on one lane |
| `loans-skew-short-accounts` | 0.989 | 26 s | 24 s |
| Eight of 60 short, operators' limits, ten seeds of earlier trials | 0.963 to 0.994 | 26 to 30 s | 15 to 29 s |
| The same, fresh seeds 801 to 807 | 0.983, 0.977, 0.955, 0.982, 0.990, **0.822**, 0.967 | | |
| Default limits, fresh seeds 801 and 802 | 0.980, **0.832** | | |
| Operators' limits on real processes and a full machine, 201 to 205 | 0.988, 0.964, **0.867**, **0.533**, 0.974 | | |

A wait is *unfair* if the lane's share of all top-ups, repayments too, would have ended it a second sooner.

**The two measures pull against each other.** While lenders that ask are owed money, the index scores each as zero if any lane gets new money.
But a lane that lent nothing has a share of those repayments by the measure of waits, and only new money can pay that. Seed 802 shows one side: a lane with 58% of the weight never waited 1.5 s, and 37 lanes scored under 0.3.
The unfair waits show the other. Counting only shares of new money, 5 to 20 lanes a run were still over a second late, on the five runs read. In the one traced, other lanes' advances took the income.

On seed 806, nine lanes of one account got nearly three times their shares, and 22 lanes scored under 0.3. That was not traced. Whether the node and the lab agree on which lanes ask is the first thing to check.

Not tried: paying advances only out of the shares of lanes that have a packet, and one measure of a share for both checks.

## Wrong guesses

- Keeping turns, with loans gated and repaid, gave 0.755 and 0.588.
- Never pooling gave 0.989, but stalled a thin relay.
- `pays_its_way` flickers while payouts empty an account. One lane then got 25 times its share.
- Stopping loans only while every lane could have a large packet gave 0.776 on seed 309.
- Asking more back for dry lanes raised their wait from 3.1 to 4.2 s. Small packets were eating the grants.

## Seen on the way

- The index ignores repayments, which were 25 to 38% of top-ups, and weighs cents like thousands.
- A payout that comes within reach for a moment, and falls out of it again, loses what was saved for it (`Outbox::payable`).
- Fair shares cannot meet a wait of 3 s. On seed 204 the longest waiter got its exact share: 11 USD in 30 s, against packets of 20.

## Four leaks

Traces of each lane's grants beside the meter's shares showed four ways past an exact share.

| Seen on | Cause | Rule now |
|---|---|---|
| 802 | An advance of 40 USD did not end the wait of a lane whose large packet was 420. So it had one in every batch, 2,900 USD ahead in all, and the lenders were never repaid | An advance that makes up the packet in use ends the wait |
| 806 | What peers released lay in the balance, and counted as income on its way. For that one batch the account no longer drained, so idle lanes were left out just as 2,000 USD was shared | Released money is no income |
| `shared-capital-looks-unfair` | With a capital, lanes asked at a quarter only while the account was short, and it was short only while they asked. In between, money piled up, and the next lane to be due took it whole | They ask at a quarter whenever the balance cannot fill the capital |
| 204, after the first three rules | One refused bundle opened loans to every stalled lane. Four got three to five times their shares | While several lanes ask, only bundles borrow |

Each cell is one simulated run with eight of 60 nodes short. Only seeds from 911 on were first run after the last rule.

| Limits, seed | Before | The first two | The first three | All four |
|---|---|---|---|---|
| Default, 802 | 0.843 | 0.962 | | 0.962 |
| Default, 902 | | | 0.967 | 0.967 |
| Operators', 203 | 0.992 | | 0.975 | 0.991 |
| Operators', 204 | 0.975 | 0.985 | **0.870** | 0.995 |
| Operators', 806 | 0.796 | 0.993 | | 0.997 |
| Operators', 901 | | **0.933** | 0.956 | 0.983 |
| Operators', 911, 912, 921, 922 | | | | 0.985, 0.992, 0.997, 0.983 |
| Default, 913, 923 | | | | 0.993, 0.963 |

The share that was delivered moved by under 0.01 on the four seeds that have both figures.

`shared-capital-looks-unfair` was once seen at 0.94, and the fixes for overload were suspected. That run was not reproduced: bbec5985 gives 0.984 and 4cf0f363 gives 0.976, both with those fixes.
In the second, one lane had 2.9 times its share by the third cause, and one lane with five times would give about 0.94. So the dice are the likely reason. It now gives 0.994.

## Twenty fresh seeds

caa9c29d missed the index on 3 of 40 simulated runs, which were twenty fresh seeds of each network with eight of 60 nodes short. Traces of the worst gave four causes. Three rules were built and kept, each with a unit test that fails without it.

| Seen on | Cause | Rule tried | Index on that seed |
|---|---|---|---|
| Default, 1007 | A lender that is advanced a packet leaves that batch's claims, so others get new money while it is owed | It stays among the claims | 0.953 to 0.994 |
| Default, 1004 | One refused bundle takes all of the idle lanes' spare credit, 4,800 USD here. A draining account cannot repay them when they wake | While it drains, they give up only what is lacking | 0.931 to 0.984, with the first rule |
| Default, 1019 | Heavy lanes are advanced new money past about 30 lenders that have had none | No weight passes such a lender | 0.912 to 0.994, with all three |
| Operators', 1007 | The account counts as a thin relay for a moment, and a bundle borrows ten times its lane's share | None that passes the tests | |

Each figure is one run. *Before* is caa9c29d, and *after* has the three rules, which were tuned on ten of the first 40 runs only.

| Code, limits | Seeds | Index | Longest unfair wait, s | Mean share delivered |
|---|---|---|---|---|
| Before, default | 1001 to 1020 | 0.971, 0.987, 0.995, **0.931**, 0.986, 0.967, 0.953, 0.964, 0.961, 0.995, 0.987, 0.990, 0.992, 0.996, 0.957, 0.989, 0.984, 0.983, **0.912**, 0.951 | 20, 18, 23, 20, 5, 17, 19, 21, 18, 17, 14, 23, 4, 12, 21, 21, 17, 12, 24, 21 | 0.889 |
| Before, operators' | 1001 to 1020 | 0.974, 0.983, 0.991, 0.984, 0.989, 0.982, **0.746**, 0.967, 0.987, 0.992, 0.982, 0.985, 0.971, 0.982, 0.995, 0.989, 0.983, 0.991, 0.957, 0.975 | 27, 27, 24, 29, 23, 27, 25, 27, 29, 25, 29, 27, 24, 28, 28, 28, 28, 26, 29, 26 | 0.835 |
| Before, default | 1101 to 1106 | 0.993, 0.995, 0.991, 0.995, 0.992, 0.992 | 22, 22, 9, 25, 22, 17 | 0.896 |
| | 1107 to 1120 | **0.913**, 0.987, 0.955, 0.991, 0.996, 0.994, 0.984, **0.945**, **0.834**, 0.988, 0.975, 0.981, **0.859**, **0.947** | | |
| Before, operators' | 1101 to 1105 | 0.994, 0.990, 0.995, 0.994, 0.967 | 22, 23, 23, 23, 27 | 0.842 |
| | 1106 to 1120 | 0.996, 0.995, 0.987, 0.994, 0.994, 0.995, 0.984, 0.981, 0.986, 0.989, 0.968, 0.980, 0.988, 0.991, 0.984 | | |
| After, default | 1101 to 1120 | 0.993, 0.999, 0.996, 0.997, 0.989, 0.993, 0.991, 0.996, 0.984, 0.994, 0.997, 0.993, 0.998, 0.989, 0.994, 0.993, 0.997, 0.993, 0.993, 0.988 | 22, 22, 18, 16, 20, 21, 21, 19, 21, 20, 8, 19, 17, 20, 20, 19, 20, 14, 20, 23 | 0.897 |
| After, operators' | 1101 to 1120 | 0.996, 0.988, 0.994, 0.977, 0.993, 0.993, 0.996, 0.996, **0.903**, 0.990, 0.988, 0.985, 0.993, 0.975, 0.988, 0.992, 0.993, **0.944**, 0.992, 0.983 | 26, 27, 27, 27, 26, 26, 29, 26, 29, 27, 23, 24, 29, 29, 28, 26, 28, 29, 28, 28 | 0.838 |

**On the same 40 fresh runs, the misses fell from five to two, and the worst from 0.834 to 0.903.** With default limits none is under 0.984. With operators' limits the rules missed twice where caa9c29d did not. They were first judged no better, on the 11 runs that both builds had then made.

On 1109 one lane got 11 USD where the meter's share was 1.6. The node counted it as asking, and the meter did not, probably because its target stood above its part of the capital. Little new money followed to even that out. The miss on 1118 was not traced.

With the rules, the engine's tests, the lab's tests of short accounts and the random worlds passed. So did the scripts of short accounts in `scale`: `loans-skew-short-accounts` gave 0.979 and its `--core` form 0.981, against 0.991 and 0.962 as last recorded. No drill on real processes was run.

Two more rules were built and dropped:

- Exact shares for a thin relay too failed two tests of thin relays.
- No asking back for bundles while only shares are paid in a draining account left a lane dry for 3.7 s in `f1_a_short_node_splits_its_money_fairly_and_no_lane_stalls`.

Seen and not mended, on operators' 1008: savings are paid up to 2.4 s after they were shared, when other lanes ask. And an idle lender can be given its packet back and asked for it again every 400 ms.

## Savings paid out of step

`scale/loans-skew-short-accounts --core`, which is seed 802 with default limits, gives 0.981 at 29c1ea05 and **0.867** at 990fa8e7. Funding and the meter are the same in both.
994c1895 made a closing longer, and probably moved the run. That was not bisected.

One lane of 322 makes the miss: without its account the index is 0.990. The account is in INR and has five lanes, and the shortage lasts from 10 to 40 s.

| Time, s | Lane 0 | The other four |
|---|---|---|
| To 37.4 | It has lent 16,989, and is repaid all but 911. The index leaves that out, so it has no grant and no share yet | |
| From 37.6 | It saves the rest of its repayment | |
| From 38.6 | It saves its share of new money on top | They begin to save theirs |
| 40.01 | Its 2.4 s are over, so it is paid 1,069, of which 157 is new | They have saved 1,053, and their 2.4 s are not over |
| 40.2 | The shortage and the measure have ended | They are paid from 40.6 on |

**No loan passed a share here, and the split was exact:** the lane has 12.7% of the weight, and 157 is 13.0% of the 1,210 that was shared.
But the meter counts a grant when it is ordered. It saw only the 157, gave the lane a share of 20 in that, and scored it 7.8.

So each lane's savings fall due on their own clock (`Savings::add`), and a lane can be up to 2.4 s ahead of the others. That weighs most on a lender that has only just been repaid, since it has no earlier grants to even the ratio out. It is the cause that was seen on operators' 1008.

One rule was tried and not kept: when any lane's savings fall due, `save` pays every lane's, but for those that an advance is making up. Each cell is one simulated run: the index, and the longest unfair wait.

| Run | Without | With the rule |
|---|---|---|
| Default limits, 802 | **0.867**, 22 s | 0.980, 22 s |
| Default limits, fresh 1201 | 0.995, 16 s | 0.996, 21 s |
| Default limits, fresh 1202 | 0.990, 17 s | 0.989, 17 s |
| `shared-capital-looks-unfair` | 0.991, 2.5 s | 0.988, 2.6 s |

The figures for 1201 and 1202 without the rule are of 990fa8e7, a few commits earlier. It gives 0.993 on both 1203 and 1204, and 29c1ea05 gives 0.996 on each of 1201 to 1203.

Four runs cannot tell a cure from a run that has moved, and the rule has no unit test. It cuts other lanes' saving short, and a lane whose savings reach a packet is still paid ahead of the rest.
