# Timing

The only table of where the time goes at full size came from a throwaway patch. It wrote a line of text for each frame
of one bundle in 8 to 128, and three scripts joined the lines. It followed bundles, so it saw only payments that ended
well, and nothing of the client's wait: 360 of a remittance's 664 ms were "the rest". `tallow drill --timing` replaces it.

## The design

- **Whole payments are sampled, by their ids.** A relay can work out a payment's id from a bundle's destination, and the
  client reads it in the answer. So all of them follow the same payments, and no frame changes. A payment that never
  sent a bundle has no id, and is sampled by its key.
- **Each party times only what it sees.** A relay notes how long it kept a bundle and its answer. The time on links is
  what is left of the sender's round trip, less the distance that the scenario adds. No two clocks are compared.
- **The frames are watched by a layer of the lab,** as the witness's are. The engine has only a stopwatch in each payment,
  since no frame shows that a payment waits in a line.
- **The phases add up to the client's wait.** What no note covers is shown as not traced. A killed node loses half a second of notes.
- **About 40,000 payments are followed,** however long the run is. The slowest 1% are then 400, and a followed remittance
  takes under 100 bytes of the records.

## What it costs

These are four pairs in turn of one `release` build, with 200 nodes on a quiet machine of 32 cores. Each figure is the CPU of all
processes for one payment, in µs.

| | Without | With `--timing` |
|---|---|---|
| 18,900 plain payments a second, one in 10 followed | 1,018, 1,037, 1,036, 1,045 | 1,026, 1,056, 1,036, 1,048 |
| 2,850 whole remittances a second at a distance, one in 2 followed | 5,663, 5,768, 5,857, 6,122 | 5,659, 6,118, 6,225, 6,195 |
| Seconds for which the machine's cores waited for its host, in those runs | 2, 4, 6, 37 | 1, 40, 165, 79 |

Plain payments cost 0.5% more. The remittances' medians are 6% apart, but follow the host: at like waits (2 and 1; 37 and 40)
they are within 0.1%. A debug build on three cores that also compiled showed 6 to 14%. In a profile of its worst pair, code that
the timing never calls, such as AES, had grown by 11%, and the timing's own functions took 0.3%.

## Other options

| Option | Why not |
|---|---|
| Keep every slow payment, and sample the rest | A relay cannot know that a payment will be slow |
| A trace id in the frames | It changes the protocol, and lets a sender make relays work |
| `tracing` spans with an exporter | A round serves many payments at once, so its spans belong to none |
| The phases in the answer to a payment | A repeat must get the same answer, and the phases are not stored |

## What the tests showed

A disk that is slowed by 300 ms does not simply delay a commit. Its node refuses work as busy, and the table rightly put
the time under the client's retries. The tests therefore use 40 ms.
