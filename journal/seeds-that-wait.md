# Nine worlds in which something waited

Of 20,000 worlds, these nine failed at 29c1ea05 because a bill, a node or a status seemed to wait for no reason. Each was traced in a run with the same fingerprint. The node kept its promises in all of them. Five pass on that engine with two changes to the world. The four with a bill still fail there.

## A node waits for its hub

A hub cannot end a node's doubt if it has accepted a loss since they last met. In each world the node was rightly waiting for its operator, and the world had counted a meeting that came before the acceptance.

| Seed | The meeting that was counted |
|---|---|
| 3002869 | The hub ran on its old data for 3 s, and the node reached it then. That was the guess for 2012376 |
| 3010156, 3019918 | The node reached the hub just before the rollback. The world looks ten times a second, and saw it just after |

The world now notes the loss again when a hub that ran on old data accepts it. A meeting needs a connection that is open at both ends, and each new connection is a new meeting, however short the gap.

## A node does not say that its peer hangs

In 3002047 and 3017165 the node had no such peer. Its operator had removed it, and repeated that request for 120 s and 68 s, since the store was failing and each answer was 503. The world took a change of settings to be over after 10 s, and a peer that is not listed as down to be up. It now records each removal from its request until the undoing is confirmed, and excuses a missing peer only in that span. A first form took the node's word alone, which a second reader found weaker.

A repeated request waits for a point of its own. So in 3002047 the answer was 503 for 79 s after a point that had the removal. That errs on the safe side, and was left.

## A bill fails for want of its store

After a start, an outside payment needs a new point. The world excuses a failure only if the payment has made no attempt. In these it had made some before its node was killed. The store then failed until the timeout, and nothing was paid.

**An excuse was written, and dropped.** A second reader found it weaker: it let attempts with money pass, did not ask when they began, and took the worst delay for every trip. A strict form had the witness record each packet. None could have money, and each had to leave after a point that had the payment, or before the node was first given its keeper. That excused none of the three, so the check is unchanged.

| Seed | What let it begin | Why the strict form fails it |
|---|---|---|
| 3009140 | A point, 1.16 s before the kill. A hub counted it, and two packets were answered | The third had the money. It left 0.26 s before the kill, and did not arrive |
| 3012576 | A point, 0.97 s before the kill | Its one attempt never reached the wire, so the world cannot tell what it held or when it began |
| 3015509 | The store had never taken a point, and each simulated run is without its keeper for its first 2 s or so. A real process has it from its start | Its packets had no money, but left after later starts, 7 s and 25 s after the first keeper. Giving each run its keeper from its start was not tried |

## A bill fails on a line that keeps breaking

In 3008755 the payment was to leave 0.000011393 USD of an invoice. A receiver [declines such a packet twice](open-payments.md), takes the third, and counts in memory. Its only link, with a round trip of 250 ms, opened again over 20 times in the payment's 30 s. The receiver declined two packets, was restarted, and declined two more. The rest were lost on the line. The payment failed with nothing sent and nothing in doubt.

A calm world allows two resets a second, and this one had only three processes to share them. No exact excuse was found, so the check is unchanged.

## What the checks still catch

These figures are of the first form of the check for a hung peer, and were not taken again. Each fault was patched into the node, and run on the 400 seeds from 3,100,000. Without a fault, none of them fails.

| Fault | Worlds that catch it, before | After |
|---|---|---|
| No peer is shown as hung | 11 | The same 11 |
| A node doubts each start after its hub's restore, and that hub never ends the doubt | 5 | Those, and one more |
