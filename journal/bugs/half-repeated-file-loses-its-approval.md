# A payroll that was repeated in part lost its approval

- **Found by:** Independent testing of [the fix for lost rejections](lost-rejection-is-approved.md), which brought it back.
- **Showed as:** A payroll waited in the backup. The lost window had a run that repeated its last row but not all the others, and then the approval. `approve --again` said that there was no such approval. A corrected row was paid twice, and a dropped one was never charged.
- **Cause:** A repeat cancels an inherited row, and a file is named after its last row. With that row gone, the id named nothing.
- **Fix:** Before a repeat cancels a file's last row, the file's rows are marked with that row's id, and the file's id finds them by the mark. They are all rows that the id stood for. They stay inherited, so they are unlisted, need `--again`, and end at the finish.
- **Test:** `restores/half-repeated-file-loses-its-approval`, with `--dropped` and `--restarted`.
- **Cost:** One record for each row, once. The mark is kept where a row's last approval is, so no layout changes.
- **Limits:** Only the id that the file had in the backup is kept so. An earlier one still ends with the row that it is named after.
