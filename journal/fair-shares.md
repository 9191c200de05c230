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
