# Honest conditions

The lab's world was kinder than a real one in some ways, and harsher in one. Each change below is a key or an event whose
default changes nothing: `machine-losses.toml` and `limping-maker.toml` have the same fingerprints in the simulator as at 40d0345f.

## The globe

With `wan_ms`, each pair of countries draws its own distance, so 49 to 72% of pairs have a quicker detour. That flatters
routing by delay: a trial's gain in the median wait was 24% there, and 11% on a globe. `globe` uses that trial's formula,
so its figures compare. The first 25 cities are the trial's, and 15 more make up the target's 40 countries.

## Regions

`--regions` keeps a journal's copies in one place, so losing the place loses them all. `regions` deals them across.

A drilled process knows the key at the other end of a connection, but not which instance has it. So a delay cannot depend on
where the other end runs now. Each end that can move bears the part that depends on its own place: an instance delays its
frames to a mirror by the whole round trip, and a standby adds `region_ms` to all that it sends to peers. That overstates
the distance to a peer in the standby's own region. The simulator could be exact, and uses the same rule so that the two agree.

## Stolen cores

| Option | Why, or why not |
|---|---|
| `machine-limp`, which stops all processes together | It exists already. A host takes single cores, and the machine's clock of idle time does not show a stop as load |
| Threads that spin | Without a real-time priority, one gets only its share among the runnable threads, so it takes least when the machine is fullest |
| A cgroup's quota | It needs privileges, and stops all processes together, as a limp does |
| **Fewer cores for the machine's processes** | It needs no privilege, and a node counts only its allowed cores, as it leaves stolen time out |

It is still kinder than a host: the kernel's own threads keep all cores, and no thread is stopped in the middle of its work.
Add a limp for that. The report's `stolen_share` is the real host's, and does not count this event.

## Frames did not travel while their sender rested

The first table of a full machine had 72 to 115 ms "on links" beyond the route's distance. A drilled process holds a frame
back for its distance, and let frames leave only while it waited for the network. On a full machine it rests for up to 40 ms
between rounds, so each hop, each way, could wait for the sender's next round as well as the receiver's. A real line does not.

Frames now leave during a rest too. These are three pairs in turn: 40 nodes with standbys on four cores that also compiled,
with 280 whole remittances a second and `wan_ms = [40, 300]`, in a debug build.

| | Before | After |
|---|---|---|
| The last bundle's time on links, beyond its distance, ms | 115, 81, 72 | 53, 38, 44 |
| The client's p50, ms | 893, 819, 786 | 786, 696, 754 |
| Its p99, ms | 1,688, 1,507, 1,540 | 1,491, 1,360, 1,409 |
| The mesh's CPU for a payment, µs | 8,157, 7,324, 7,698 | 8,274, 7,720, 8,211 |

So drills with distance on full machines, up to 40d0345f, overstate the wait. The extra wake-ups cost 1 to 7% more CPU,
which the report charges to the mesh. A frame still waits while its sender works, or waits for a core.
