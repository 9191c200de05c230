# A cheap stand-in for full size

Two trials at 40d0345f won among 60 to 400 nodes, and lost among 3,000 on 256 cores. Is there a run on one machine that says so too?

| Trial | At full size |
|---|---|
| Distance: routes weigh each lane's announced round trip, with seven smaller changes | 539,000 bad in a million against 9,341 and 113,000, at twice the CPU |
| Overload: a window for each node on a route | 72,000 payments arrived a second against 97,500, with drift |

**For the distance trial there is one: 1,000 simulated nodes on so few cores that they are full. For the overload trial none was found.**
Every figure is one run of seed 1. Drills on all 32 cores were not tried, since other work had them.

## The distance trial

This is the run that gives the verdict. It takes 3 minutes of one core without the trial, 10 with it, and about 4 GB.

```sh
tallow sim scenarios/remittances.toml --cores 15 --set network.nodes=1000 --set 'network.wan_ms=[40,300]' \
  --set limits.hold_s=8 --set traffic.remittances=true --set traffic.packets_per_s=40000 --set traffic.seconds=6
```

Each cell gives the run without the trial, and then with it. The other simulations lasted 10 s.

| Run | Remittances a second | Cores busy | Bad in a million | p50, ms | Verdict |
|---|---|---|---|---|---|
| Drill, 40 nodes, 3 cores | 219 | 1.5; 1.3, the mesh alone | 0; 0 | 770; 487 | Wins |
| Simulated, 300 nodes, 6 cores | 462 | 4.8; 5.4 | 0; 0 | 803; 565 | Wins |
| The same on 4 cores | 462 | 4.0; 4.0 | 0; 0 | 958; 975 | Level |
| Simulated, 1,000 nodes, 26 cores | 1,880 | 15.4; 20.3 | 5,423; 0 | 1,114; 885 | Wins, for a third more CPU |
| **The same on 15 cores** | 1,880 | 12.4; 14.4 | **149,761; 321,777** | 1,327; 3,801 | **Loses** |
| Simulated, 3,000 nodes, 32 cores | 1,870 | 25.4; unknown | 6,530; unknown | 705; unknown | It took 10 minutes and 19 GB without the trial. With it, it was stopped after 29 minutes |
| Drill, 400 nodes, 3 cores | 221 | Full | 891,984; unknown | 12,190; unknown | The cores cannot carry so many. Ready after 61 s; 126 s |

So size alone does not turn the verdict, and nor do full cores alone. The trial's extra work grows with the mesh, from 12% among
300 nodes to 32% among 1,000, and costs nothing until the cores run out. **Compare the cores that are busy at two sizes.** That shows
the danger even where the waits look better. The run on 15 cores is harsher than full size was, so read it for its order, and not for its figures.

The extra work looks like gossip. In a profile of the unfinished run of 3,000, long after the other had ended, 55% of the simulator's own time went to
signatures, and 23% to the tables of routes. The simulator charges for frames, bytes and searched edges, but **not for checking an announcement
or for patching the graph,** so it understates this trial's cost.

## The overload trial

Its pressure is a global of the process, so the simulator cannot run it. These drills had three cores, which also compiled.

| Plain payments offered a second | Arrived a second | Drift, USD | Verdict |
|---|---|---|---|
| 18,900 among 40 nodes | 9,880; 10,226 | 0; 0 | Level |
| 7,050 among 400 nodes | 244; 305 | 5,741; 64,249 | Both collapse. The trial drifts more, but the run tells little |

## Next

1. Charge the simulator for each announcement that a node checks and takes in. A smaller or less crowded run may then do. It changes fingerprints.
2. Repeat the run on 15 cores on other seeds.
3. Try any new overload control in the same simulation with plain payments at twice the capacity, and beside a run at full size.

Until then the stand-in can reject a change cheaply. It cannot accept one.
