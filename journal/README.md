# Journal

Why Tallow is built as it is: each entry gives a problem, the options, what was measured and what failed. Figures are
those of the commit that recorded them. The current ones are in [Performance](../docs/performance.md). [Bugs](bugs) has a file for each bug, fixed or open.

| Entry | What it records |
|---|---|
| [Folders and seams](rooms.md) | The engine's layout, and the cut of `credit/` |
| [One release only](old-releases.md) | What went with the talk to older releases, and the checks that changed |
| [Bundles](bundles.md) | Why a link carries bundles and a whole payment is one; why hedging was dropped |
| [Forwards are not journalled](forwards-are-not-journalled.md) | Finishing packets after a crash by sending them again, and what that costs |
| [Flights](flights.md) | Journalling each forward and asking by id, which replaced sending again and blame |
| [The witness](witness.md) | Following a flight across restarts, from the frames alone |
| [Timing](timing.md) | How a drill finds where the time goes, and what that costs |
| [Honest conditions](honest-conditions.md) | The globe, regions and stolen cores, and a delay that only the lab added |
| [A stand-in for full size](stand-in.md) | The smallest run that rejects a design which lost among 3,000 nodes |
| [Voters](voters.md) | One quorum rule, and three machines |
| [Settings](settings.md) | One home for each setting and token |
| [Approvals](approvals.md) | Where the rule for two people lives, and the ways round it |
| [A key's life](life-of-a-key.md) | One lookup for waiting and rejected keys, and one path for direct and approved requests |
| [A hub's day](hub-days.md) | Pending withdrawals, and closing a day without a long round |
| [A maker's desk](makers-desk.md) | Trades as sums, the lean, and hedges |
| [The treasury](treasury.md) | Funds, pace, warnings and demand |
| [On call](on-call.md) | Histograms, and what can be checked without a container engine |
| [Old history](retention.md) | What goes to the store, answering later, and a key for each day |
| [The node's window](node-window.md) | Limiting a node's payments by their delay |
| [Hub outages](hub-outages.md) | Payments whose hub is down, and one asset at two hubs |
| [Starved primaries](starved-primaries.md) | Moving a primary that gets no CPU, and slow disks |
| [Light nodes](light-nodes.md) | What wakes a light node or a standby, shared memory, and the spacing of rounds |
| [Patience](patience.md) | Why three walls were missed, and what each step gained |
| [Interfaces](interfaces.md) | Each interface beside the last release and `ilp-connector` |
| [Posting](posting.md) | One double-entry way to move money |
| [The Interledger edge](interledger-edge.md) | Recording what it used to guess |
| [Ordinary networks](ordinary-networks.md) | Proxies, firewalls, certificates and bare hosts |
| [Corrected payrolls](corrected-payrolls.md) | A changed amount in a file with no keys |
| [The random world](random-world.md) | All features and faults in one simulation, and which old fixes it catches |
| [A bad hour](bad-hour.md) | Measuring bad payments, and what the third release scores |
| [Surges](surges.md) | Keeping the node's window from learning a queue |
| [Pressure](pressure.md) | Nodes that report their queues: why a first prototype lost, windows against granted rates, and a patch to carry on from |
| [Marks](marks.md) | The commits of the way out, side by side |
| [One seal](one-seal.md) | One seal for what shares a route and a fate |
| [Delayed Fulfills](delayed-fulfills.md) | More time for a Fulfill that waits for a slow disk |
| [Time to restart](time-to-restart.md) | Why flights outlast a restart on a full machine |
| [Notices](notices.md) | The commits of the way back, and what each of the three gains |
| [Distance](distance.md) | Limits for far peers, and finding the one that binds |
| [Lateness](lateness.md) | Routing round slow nodes, and why short pauses cost so much |
| [Late pieces](late-pieces.md) | A second copy against shorter deadlines |
| [Size](size.md) | Routing among 10,000 and 100,000 nodes |
| [Runs at full size](full-size-runs.md) | What 256 cores showed |
| [The fourth release](fourth-release.md) | Its figures beside those of the third |
| [A record of clients' requests](record-check.md) | Nine runs with faults, restores, approvals and retention |
| [The check of the promises](promise-check.md) | Every run of it, and the verdict |
| [All or nothing](all-or-nothing.md) | Returns against held Fulfills, their model, and firm quotes |
| [One outcome](one-outcome.md) | What became of a remittance, for every reader |
| [Payees](payees.md) | Checks, payouts and signed statuses |
| [The store is one place](the-store-is-one-place.md) | Why every copy keeps the archive, and what counts as proof from a store |
| [Backups](backups.md) | Who stores, and what a restore holds back |
| [Restores](restores.md) | What waits for the store, and what restored books may not do by themselves |
| [Quick CI](quick-ci.md) | Stages side by side, what fails on a busy machine, and the order of the engine's imports |
| [The first build](first-build.md) | A profile that builds the demo in under half the time |
| [Connections](connections.md) | Keeping one connection for each key when both ends dial |
| [Strangers](strangers.md) | Keeping sockets and open files for members, when anyone can make a key |
| [Commits](commits.md) | Which copies a commit waits for, and which kind of write it uses |
| [Gateways](gateways.md) | Carrying a machine's commits to each mirror in one stream |
| [Rounds](rounds.md) | What a payment waits for between commits, and spacing rounds by traffic and load |
| [Riding timers](riding-timers.md) | An untested patch in which stamps, empty batches, captures and the third copy share other rounds |
| [One scheduler](scheduler.md) | One order of a round for the server and the simulator, where the two differed, and the table of timers |
| [Replication](replication.md) | Recovering from copies that disagree, without truncating a log |
| [Damaged archives](damaged-archives.md) | Verifying, repairing and scrubbing archives, and a client's bytes that passed for a block |
| [Mirrors' limits](mirror-limits.md) | Full mirrors, far mirrors, large logs, and reading the log before claiming it |
| [Standbys](standbys.md) | Taking over by epochs, replacing a lost mirror, and the model that checks both |
| [One bad copy](copies.md) | The rules by which a takeover trusts a mirror, and what each costs |
| [A hub that went back](hub-restores.md) | Judging a node's mark against the ledger's own history, and the money on lost lines |
| [Blame](blame.md) | Charging a loss to the lane that the packets came from |
| [Clocks](clocks.md) | What a clock may decide, and what a wrong one can still do |
| [Records of deliveries](delivery-records.md) | Journalling each packet that a client is given, and paying only against that |
| [Cost of the fixes](cost-of-fixes.md) | Speed and memory against the second release |
| [Changed checks](changed-checks.md), [second](changed-checks-2.md), [third](changed-checks-3.md), [fourth](changed-checks-4.md), [fifth](changed-checks-5.md), [sixth](changed-checks-6.md), [seventh](changed-checks-7.md), [eighth](changed-checks-8.md) and [ninth](changed-checks-9.md), [tenth](changed-checks-10.md), [eleventh](changed-checks-11.md), [twelfth](changed-checks-12.md), [thirteenth](changed-checks-13.md), [fourteenth](changed-checks-14.md), [fifteenth](changed-checks-15.md), [sixteenth](changed-checks-16.md), [seventeenth](changed-checks-17.md), [eighteenth](changed-checks-18.md) readings | Each check that a fix changed, and a second reader's verdict on it |
| [A second record](record-check-2.md) | 46,631 requests under faults and restores, checked against the promises |
| [A third record](record-check-3.md) | 99,776 requests, and seven bugs after restores |
| [A fourth record](record-check-4.md) | 86,850 requests, and six bugs, none of which lost confirmed money |
| [A fifth record](record-check-5.md) | 42,198 requests, and one small bug |
| [Eased checks](eased-checks.md) | What each check that was eased before the fourth release demands now, and whether it holds |
| [Narrowed excuses](narrowed-excuses.md) | What the random world still excuses after its failing seeds were traced |
| [Worlds in which something waited](seeds-that-wait.md) | Nine failing seeds, traced to the world's checks |
| [Naming what was seen](naming-what-was-seen.md) | How a change in the console undoes no colleague's |
| [Five worlds in which the node was right](five-failing-worlds.md) | Five failing seeds, traced to the plan and to three checks |
| [Strict checks](strict-checks.md) | Restoring the checks that were eased, and the allowances that stay |
| [Formats](formats.md) | Changing what is stored and sent, while old folders still open |
| [The config's baseline](config-baseline.md) | Telling an edit from a fresh or restored config |
| [Restarts](restarts.md) | Starting quickly under load, a stall between rounds, and what resident memory is made of |
| [The history's index](history-index.md) | Idempotency for ever at one lookup a payment, compared with SQLite |
| [Funding](funding.md) | Splitting a short account between lanes; reserves; deposits for nobody; old books; payouts whose answer was lost |
| [Capital](capital.md) | One bound for all peers together, and credit that follows traffic |
| [A restored hub's arrears](hub-arrears.md) | What an unproven hub may say, and setting lost movements off against each other |
| [Deposits](deposits.md) | Booking a deposit whole and once, payouts between nodes, and the hub's formats |
| [Routes](routes.md) | Source routes against path vectors, pulled gossip, stalls, and 30,000 nodes |
| [Search by amount](search-by-amount.md) | Choosing routes by what arrives and by room, and what each part gains |
| [Stripes](stripes.md) | Sending the pieces of a payment side by side |
| [Prices](prices.md) | How snapshots travel and survive restarts, and what limits a maker's risk |
| [Doubt](doubt.md) | Why silence and sums settle no single packet, and how many more payments wait for that |
| [Plain STREAM](outside-stream.md) | Paying and being paid by other Interledger software |
| [Open Payments](open-payments.md) | Grants and incoming payments that store nothing, and a trial with a real Rafiki |
| [API load](api-load.md) | The shape of a batch, and what profiling the API showed |
| [Exact shares](exact-shares.md) | How a short account is split, and where that is still unfair |
| [Fair shares](fair-shares.md) | Keeping one account's flood from delaying everyone else's payments, and loans between lanes in a short account |
| [A large node](large-node.md) | A million accounts, files of millions of rows, and long histories |
| [Business](business.md) | The choices behind fees, invoices and the books |
| [Statements](statements.md) | Running balances without a further index, holding what arrives, and income for a period |
| [Events](events.md) | Telling a shop of every payment across crashes, and the console |
| [The console](console.md) | Customers and operators on the same pages, and telling the truth in trouble |
| [Drills](drills.md) | Sizing holds, keeping money in circulation, and keeping machines in step |
| [The simulator](simulator.md) | The bugs that it found, and breaking the rules on purpose to test the audit |
| [A lab that cannot flatter](lab-truth.md) | What the audit took on trust, and how the simulator compares with drills |
| [Hostile peers](hostile-peers.md) | A simulation that never ended, stalls, saturated cores, lone makers, dust and full route tables |
| [Floods](floods.md) | A peer that floods its neighbours, and no longer reading it |
| [Review and fuzzing](review-and-fuzzing.md) | What reading and fuzzing found, and what is left open |
| [Peak](peak.md) | What binds at 800,000 packets a second, what did not help, and overload |
| [The tail](tail.md) | From a p99 of 623 ms to under 250: round spacing, placement, mirrors and two stalls |
| [Resident memory](memory.md) | Returning what a node frees, and a linker script that has since been dropped |
| [Outages](outages.md) | A machine that never returns, brief stalls, and an overloaded sole relay |
| [Overload](overload.md) | Why a mesh on too few cores collapsed, and telling an overload from a few busy nodes |
| [Four mechanisms](four-mechanisms.md) | Replacing the sender's dozen overload mechanisms with four |
| [Power loss](power-loss.md) | Stalled nodes that passed for busy, searches for hopeless payments, and a machine lost with its hub |
| [One core](one-core.md) | Making a forward cheaper: cold memory, and commits that waited two rounds |
| [User time](user-time.md) | Where a light node's CPU goes: the allocator, huge pages, and a profile-guided build |
| [Cold rounds](cold-rounds.md) | What a light node's round costs, and serving a batch within it |
| [The busiest sender](busiest-sender.md) | Where one sender's time goes, and the targets that it misses |
| [Timings of single parts](part-timings.md) | Routes, prices, metrics, the simulator and plans, each measured alone when it was built |
| [Where the time goes](where-the-time-goes.md) | The bad hour of whole remittances on 256 cores, by phase and by cause |
| [Whole remittances in the lab](whole-remittances.md) | Firms under faults, and witnesses of nodes that move |
| [The baseline](baseline.md) | The commit and the scenario that later commits are compared with |
| [The first release's figures](first-release.md) | Every figure and miss of commit 6e2f396 |
| [Admitted faults](admitted-faults.md) | What became of each fault that this journal admitted at 7ee4699c |
| [Contradictions](contradictions.md) | Where two documents disagreed, and which was mended |
