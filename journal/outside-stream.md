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

## Route broadcast

Learned routes could live in memory and expire with their hold-down. They are ordinary journalled routes instead: an
expired route gives F02, which ends a client's payment, while a route to an absent connector gives T01, which it retries.
