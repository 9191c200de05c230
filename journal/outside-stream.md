# Paying and being paid by plain STREAM

## The problem

A Tallow receiver takes each stretch of a payment once and says what it has taken. Other receivers do neither, count in
an asset and a scale that the sender does not know, and sit behind connectors whose rates nobody signs. The promises about
minimums and restarts should hold all the same. The options below were compared on paper, and only the chosen ones built.

## Where the sender runs

1. **In the API's thread, as a client of the account.** No change to the engine, but a restart forgets how much was sent,
   so a key could not name the payment.
2. **A second payment machine in the engine.** It would repeat keys, reservations, waiting callers, retries and recovery.
3. **The same machine, with other sealing and another reading of replies.** Chosen. It cost a `Payee` in place of an
   address, and a few branches in the existing sender.

It exposed one gap: a packet for a client of the same node left before its payment's record was durable, because until
then only packets for peers came from payments. It now waits, and a test holds the mirrors down to show it.

The receiver could have been a client too, answering deliveries in the API's thread. It is in the engine so that the
credit and the account's history entry commit together.

## Where the minimum comes from

Deployed senders probe the path for its rate, and then either trust it or compare it with an outside price service.
Whoever is on the path sets the result of a probe, so a slippage under it protects nothing. The node's own quote is signed
and vetted, but ends where the payment leaves the mesh. So a slippage is allowed only if the receiver counts in that
asset, and otherwise the caller must give a minimum. The first packet carries nothing and only asks for the asset.

A minimum rounded up for each packet could fail a small last packet at a receiver that counts in cents. Each packet
therefore asks for what the payment as a whole still lacks, and what is left is split evenly.

## What failed

Against `ilp-protocol-stream` with a `receiveMax`, the sender kept shrinking its packets to fit the room that was left,
until one rounded to nothing. It then retried that R01 for the whole 30 s. Room for under a millionth of the payment now
counts as none, and R01 is treated as final.

## A packet whose answer is lost

Killing a node while a connector held a packet of 50 left the receiver with 100, since the restart delivered it again. And three
payments under one secret had the same conditions, so one replayed Fulfill paid for all. Both were seen with real processes.

| Option | Receiver's 50 becomes | Cost |
|---|---|---|
| Send again | 100 | |
| Never send again, and report doubt | 50 | An operator settles every crash by hand |
| Ask for STREAM's total, and report doubt only if that fails | 50 | One round trip if it arrived, and up to 15 s if it did not |

The third was built. The total turned out to be weak evidence, and each of these rules has a test:

- **Zero may mean nothing.** Some receivers keep no state and answer zero for any stream, and so does one that has restarted. So the
  question names no stream: only a receiver that remembers ours can give its total. A small first packet would prove the same,
  but would add a packet to every payment.
- **Unchanged is not lost** until the packet has expired. A repeat after a restart keeps the first deadline for the same reason.
- **Other payments move it.** Those that overlap on one address do without it. Giving each its own stream fails at the tenth.
- **A reply can be replayed.** With fresh conditions but the same sequence numbers, a stale total in the greeting makes an earlier
  payment look like the lost packet. Each payment's sequence therefore starts at a number of its own.

A wrong turn: the last node first refused to deliver any packet twice. That broke a client whose Fulfill the node had failed to
write, and who is paid only by being asked again. A bundle now says which it wants. Without a second delivery the connector would
go unpaid while the customer was charged, so the sender pays it with a bundle that carries its own preimage. It does that only when
a peer has rejected the packet, since otherwise the first hop may have counted it. A relay can keep that bundle's money, which
leaves the connector as unpaid as it was. Where there is no such bundle, the sender's node keeps the difference as drift.

The outside checker then found a connector paid twice. A relay had crashed with the Fulfill and came back to reject the packet, so the sender paid
for what the last node had already credited. Reimbursing only on the last node's own Reject would have left connectors unpaid whenever that node was down
past the expiry. So the bundle names the packet, and the last node journals the latest 16,384 that it has paid for.

One way to a second delivery was left: the connector delivers and then rejects, and that Reject is lost with the sender or a link. The bundle is
sent again, to a last node that has not restarted and keeps no Rejects. So that node remembers such bundles' ids for as long as they can live.

## A client's own packets

A client's packets were still given again after the last node's restart, so that a Fulfill which the node had failed to write could be asked
for again. But no deployed receiver knows a packet that it has had before. This is what one packet of 50 becomes:

| | The client still holds it at the restart | Its Fulfill was lost with the node |
|---|---|---|
| Give it again | Taken twice, paid once | Taken twice, paid once |
| Refuse it | Taken once, not paid | Taken once, not paid |
| Give it no more, and wait for a late Fulfill | Taken once, paid once | Taken once, and paid only if the client repeats its Fulfill |

The third was built. Request ids do not survive a restart, so a Fulfill finds its bundle by the condition. The cost is that a packet which
never reached the client waits for its expiry, up to 15 s. Telling those apart would take a commit before every delivery.

## What an F08 names

`@interledger/pay` probes with 1,000 units and repeats the probe until it passes or gets F08, and then does the same with the amount
named. Naming the balance fixes an account of 50 with the default limit of 100, but not one with a limit of 5,000, whose probe only
ever met T04. Answering F08 to all that is over the balance would shrink other people's packets for good whenever a connector ran
low. So only packets of a probe's size get it.

## Route broadcast

Learned routes could live in memory and expire with their hold-down. They are ordinary journalled routes instead: an
expired route gives F02, which ends a client's payment, while a route to an absent connector gives T01, which it retries.

## A refusal that carried data

A relay turns its refusal of a re-sent bundle into R00, since the bundle may have gone on before the crash. It skipped refusals that carry data, and F08 does. So a relay
that came back with a lower largest packet got an outside receiver paid 100 for 50. F08 is now turned too.

The same trial, with the connector's Fulfill 5 s late, still credits the *connector* twice. Its node reimburses it while its packet is in flight, and then counts the Fulfill.
`credit_client` checks only packets that have been paid, and should check those in flight too. That is not done.
