# A rerun with `--auto` called a paid row with a firm quote refused

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A file exited with 5, "1 of 2 payments are complete", though both were. The one payment's repeat exited with 3.
- **Cause:** [The earlier fix](rerun-with-auto-calls-paid-rows-refused.md) put the engine's checks behind the key's lookup, but the API checked a firm quote's mode itself, before that. The check of a whole file knew nothing of quotes.
- **Fix:** The engine checks the mode, under a free key only. A file is refused whole if a firm quote cannot go in its mode, or if a row's quote and minimum contradict each other or leave it with none.
- **Test:** `clients/rerun-with-auto-calls-paid-firm-row-refused`, and `clients/refused-quote-row-pays-part-of-a-file` in both forms.
- **Cost:** With `--auto`, a file that mixes firm quotes and other rows no longer pays the others.
- **Left as it is:** A single request with two minimums, or with none where its quote needs one, makes no order to compare. Like any malformed body, it gets 400 whatever its key.
