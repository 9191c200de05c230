# Time to restart

**Problem.** A relay that crashes must be back, and have its Fulfills passed on, before its sources give up. They waited about 4.5 s.

## Where the time went

These are from traces of 76 processes on one core, each killed once and away for 1 s.

| Step | Time |
|---|---|
| The flight's age at the kill | Up to 3.4 s |
| From `exec` to the first line of the log: 7 ms of CPU | 0.5 to 1.1 s |
| From there to ready: 10 to 45 ms of CPU, and sometimes a mirror that was restarting too | 1 to 5.6 s |
| Opening a link to a peer that is as short of CPU | 0.1 to over 4 s |
| A next hop that was killed meanwhile | All that again |

So a start is no work to speak of. It is the wait for a core, at both ends. In the overload that followed, flights between live nodes were also up to 1 s late.

## Options

One run each at 4,000 packets a second, on a noisy machine.

| Option | Flights lost |
|---|---|
| A raised priority while starting, and [extra time](delayed-fulfills.md) once the peer connects again | 50. The node is ready in 0.3 s, but its links open too late |
| Extra time as soon as the link breaks | 46 |
| **That, and the priority** | 8 |

Three more rules came from the traces:

- A restarted relay waited no longer than a flight's first life, even if its source did. It now adds the extra time.
- A sender whose machine is overloaded gives its bundles the extra time from the start. A `Delayed` would have to cross the same queues.
- A new process took its machine for idle until it had run 48 rounds, which takes seconds on a full one. It now reads the load after half a second.

An orderly stop needed nothing: it already waits for its flights.

## Cost

A bundle that a dead node has is given up after 9 s, not 4, so a payment that may send no second copy is 5 s later. A dishonest hop gains nothing, since a `Delayed` gave it as much.
The limits of 15 s, and of 6.5 s after a conversion, stay. ILP clients' packets get no extra time.
