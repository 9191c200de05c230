# A link carries bundles, and a whole payment is one bundle

## The problem

The target is 800,000 packets a second over about four hops. Measurements of the test machines, made before any
code, gave 25 to 50 µs for a socket write and 60 to 270 µs for a sync, against well under 1 µs for the hash that
checks a packet. So a design is priced by its messages and syncs. A payment has 6.3 packets on average.

The plan also wanted a whole payment's parts to be admitted together, or half-admitted payments choke a full lane.

## Options

These were compared on paper. Only the third was built.

1. **One frame for each packet**, with a tag that ties a payment's parts together. The receiver holds parts until all
   have come, for up to a second. Each part has its own timer, table entry, route and journal record, and a hop can
   admit half a payment unless it also waits for the rest.
2. **A bundle going out, single answers coming back.** One route and one admission, but a downstream peer may fulfil
   some parts and not others. A conversion must then round each part down by itself, so a payment of 20 parts
   delivers up to 19 units less than its quote, and a minimum equal to the quote fails. Rounding the sum instead lets a
   hostile receiver fulfil only the parts that gained a unit.
3. **A bundle both ways.** It is admitted, fulfilled or rejected as one. Each part is still an ILP packet with its own
   amount, condition and encrypted data, and every hop checks every preimage.

## What the third one removed

- The receiver never waits, and keeps no half-arrived payment. Nobody gets a free option from it.
- Only the sum is rounded, so a quote is exact for any number of parts.
- The receiver's whole state for a payment is three numbers: how much of the sender's amount it has taken, what that
  delivered, and whether it is closed. A bundle is taken only if it starts at the first of these. A streamed payment is
  the same mechanism with more than one bundle, and may change its packet size midway.
- That state lives in the history and not in memory, so a sender that returns after a month still gets its answer.

## What it costs

- A whole payment cannot be split over several routes. One that is larger than seven eighths of the smallest cap on
  its best routes is refused, and has to be streamed.
- A streamed payment has one bundle in flight, so its rate is one bundle for each round trip. A bundle may be as large
  as the cap allows, so the cap binds at the same point.

## An idea that was dropped: hedging

A payment that is stuck behind a dead hop waits for its expiry, about 6 s. Since the receiver takes each stretch once,
sending a second attempt on another route after a second looked free. It is not. A receiver in league with the
customer fulfils both attempts. The node then counts two Fulfills and has charged once, and the loss has no bound,
because both are rightly owed. Ignoring the second Fulfill turns that into drift on an honest lane, which the same pair
could repeat until the lane is dead. So a payment has one bundle in flight, always.

## A Reject proves nothing

The first sketch ended a payment as failed on a final Reject. But any hop can turn a Fulfill into a Reject, and an honest
one that crashes at the wrong moment does the same. So a payment that falls short sends a bundle of nothing, which closes
it at the receiver and returns the exact total. Only a payment of which no bundle ever left can fail without that. The
price is that a payment to a node that has vanished stays pending until an operator abandons it.
