# Payments queued behind a relay with a slow disk

- **Found by:** Independent testing under overload.
- **Showed as:** With syncs of 1 s, 359 and 471 of 660 payments waited over 7 s, and few got `busy`.
- **Cause:** The corridor fell silent between answers. Each silence counted as an outage, which refuses nothing.
- **Fix:** A corridor that falls silent again before its backlog has begun is crawling, for as long as it answers at all. A payment that has waited 3 s there gets `busy`. Then 5 of 659 waited over 7 s, against 50 with [extra time](../delayed-fulfills.md) and the surges' fix alone.
- **Tried:** Refusing also those that had met a setback of their own. In the random world, a payment with no open lane then got `busy` for ever.
- **Test:** `load/slow-relay-makes-payments-queue`.
- **Cost:** Two silences in quick succession can give `busy`, [unless a hop says that the way is down](two-restarts-turn-waiting-payments-away.md).

## It came back

- **Found by:** CI, where 68 of 660 payments waited over 7 s. Ten more runs had 0 to 79.
- **Cause:** Such a relay takes any number of bundles between two commits, and none during one. The window doubled while its batches fell between commits, until one of 60 or 70 fell into a commit. Their prompt retries emptied the retry budget. They then went five a second, so each that got in shut out the next ten.
- **Fix:** A [prompt refusal](slower-relay-is-taken-for-a-queue.md) shows a slow disk. Once that has shut the corridor, the retries are free and go together when it opens, for up to eight setbacks in a row. A window is not lifted while payments wait for a probe, and a crawl refuses after 2 s.
- **Tried:** Free retries after any silence. In a simulated surge at a relay, the share delivered fell by up to 8 points and the p99 passed 2 s.
- **Test:** The same script, and `only_a_silence_after_a_prompt_refusal_is_a_wait_for_a_disk`.
- **Cost:** A hop that feigns a slow disk draws up to eight unbudgeted retries in a row from each payment. A crawl gives `busy` a second sooner.
