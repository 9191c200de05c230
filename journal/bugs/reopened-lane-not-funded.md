# A lane that was opened again was not funded

- **Found by:** independent testing of settlement.
- **Showed as:** It had nothing after 30 s on a quiet node.
- **Cause:** It was judged by the target of the last batch.
- **Fix:** A change of its terms drops the target.
- **Test:** `lab/tests/engine/parting.rs`, and the script.
- **Cost:** None.
