# Events, and the console

**Problem.** A shop must hear of every payment, across crashes on both sides. A node finishes about 30,000 payments a second, and most
nodes have no listener. At first the engine sent every finished payment to the API's thread, which dropped it.

**Options.** Only the third was built.

| | For | Against |
|---|---|---|
| An outbox table, written with each payment | The usual design | A second durable write for each payment, and its own mirroring and trimming |
| A ring in memory, with the history for catching up | No reads while a follower keeps up | Two paths that must agree at their seam, and the engine still hands over every payment |
| Read the history forwards | One path. No follower, no work | Up to 50 ms of delay under load. The cursor is a byte offset |

The offset is in the history's index, which is a cache and has a random salt. That looked fatal, but a row's length does not depend on the
salt, so a rebuilt index has the same offsets. A test deletes the index between two halves of a stream. **A change to the row format must
raise the cursor's version.** A customer's stream walks back along its own rows, and reads everyone's only if it is over 256 behind.

In one run a webhook to a Node.js server, which checked each signature with the `standardwebhooks` package, took all 213,710 payments once
each while the node made 26,500 a second. It ended 84 ms after the load did.

**Notices** (peer down, hold low) could have gone into the history too, for a single cursor. They do not, because a peer can cause them at
will and the history is never trimmed. The price is that they are capped at 1,024, and are not ordered against payments.

**A webhook with no cursor starts at the beginning**, not at the present. The cursor is not mirrored, so a lost disk looks the same as a new
webhook, and repeating events is safer than skipping them in silence. `after` is there for a webhook that really is new.

**One refused event** must not hold up a webhook. Dropping it after some tries would break "at least once". Halving the batch
finds it in 14 requests, but each half that hangs costs 15 s. So a refused batch goes one by one from a backlog with a queue for each
subject, and a request that hangs is passed after 1 s. The rest pass at once after a 404, and in about 16 s after a hang, which is the
slowest case. A 5xx is first retried whole, because most are outages, and splitting reorders subjects.

**A customer's cursor** was the end of everyone's history, so it counted the others' payments. It is now the end of the customer's own
last row. The price is that one who falls over 256 events behind scans from there.

**Metrics** are made from the same views as the API when Prometheus asks, rather than counted on the way. A packet pays nothing and a
removed peer leaves no stale series. There is no latency histogram as a result, only the journal's lag at the moment of the scrape.

**The console polls** rather than following the stream, which would send a browser 30,000 events a second to draw one point.

**Wrong guesses.**
- Lanes were first sorted by exposure. A screenshot showed seven equal bars at 67%: a healthy lane sits at its hold limit, so the order
  hid exactly the lanes that were down or drained.
- The console's cost was first measured by separate 4 s runs, seven with and seven without. The medians were 18,800 and 21,100 payments a
  second, but the runs spread from 17,500 to 34,600, so that said nothing. Paired one-second windows under one load gave -5.2% ± 4.9 on a
  busy machine, and +2.6% ± 1.9 on a quieter one.
