# Forwards are not journalled

[Flights](flights.md) have reversed this decision.

## The problem

A node that crashes with packets in flight must finish them when it returns, or its downstream peers have earned what
it never counts: drift. The plan was to journal each forward, Reject and expiry without waiting for the disk, and to
revive the pending ones on replay.

Two things spoke against that before it was built.

- A record that nobody waits for is lost in a crash. With rounds of 5 to 10 ms and packets in flight for 50 ms, a tenth
  or more of the forwards would not be on disk. The target is under 1% drift, so a second path had to work anyway: the
  upstream peer sends the Prepare again, and the node forwards it under the same derived id.
- A forward is the whole packet, about 100 bytes a part against 32 for its preimage, on three disks.

## What was built

Only the second path. A flight lives in memory. The journal has one record for each fulfilled bundle, with the Fulfill.

- The outgoing id is a keyed hash of the upstream peer and its id. The chain ends at the sender, whose attempt is durable
  before it leaves and is sealed to the same bytes every time.
- A node keeps each Fulfill until the upstream peer says that it has counted it (`Forget`, which rides with other
  frames), or for 20 to 40 s. Keeping them until expiry instead would hold 225 MB at 500,000 packets a second.
- For 15 s after a start, a re-sent bundle that meets a temporary obstacle (a link that is not back, no price yet) is
  retried and not refused. The next hop may already have fulfilled it.
- A Reject goes only on the connection that brought its Prepare. Otherwise it can cross with the re-sent Prepare: the
  peer gives up, and the bundle is then forwarded and fulfilled.

Replay can no longer revive a dead packet, so the rule that Rejects must be journalled has nothing left to protect.

## What it costs

- A maker that repeats a conversion does so at its new price, while the next hop has counted the old amount. The
  difference, about one step of the market, was drift in either direction, and the black-box checker saw payers owe up to
  16.67 KES more than their payees had earned. A Fulfill now carries the value counted, and the payer takes the lower one.
  When the new price gives less, the difference is still drift: believing a higher figure would let a peer raise its own credit.
- An upstream peer that does not send again (a hostile one, or an outside ILP client) leaves the node with drift for what
  was in flight at its crash. The cap bounds that, as it bounds any crash.

## Evidence

`crates/lab/tests/engine/restarts.rs` kills the sender, a relay, the receiver and all four nodes of a route at each
quarter of a millisecond of a payment's life, with unsynced writes lost or the disk emptied. No lane drifts by one unit.
