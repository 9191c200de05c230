# A node that had converted an outside packet itself never asked about it

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After a crash of 4 s, a maker's own customer's payment stayed `abandoned` though the receiver had it. With the feed down for 50 s, a customer that was its own receiver had the money twice.
- **Cause:** [The question](dropped-repeat-pays-customer-twice.md) was priced as a new swap, and never left while that was refused.
- **Fix:** That of [a maker's other repeats](thin-maker-refuses-its-own-repeat.md): it is asked at the last run's rate.
- **Test:** `connectors/own-maker-never-asks`, also with `--liar`.
- **Cost:** None.
