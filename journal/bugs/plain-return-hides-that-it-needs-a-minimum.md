# Plain return hides that it needs a minimum

- **Found by:** Independent testing of clients.
- **Showed as:** `remittance return` exited with 4 at each run, and never said that it needed `--min`.
- **Cause:** The answer has only the review, and the failure is in its latest try.
- **Fix:** The command reads that try and prints its failure. Its advice names `--min`.
- **Test:** `remittances/plain-return-hides-that-it-needs-a-minimum`.
- **Cost:** An account's own token cannot read the try, so it gets only the advice.
