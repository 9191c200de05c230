# A cancel took back a local repeat that had been paid out

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A customer's approved payment to the node's own bureau was paid out, and lost in a restore. Its repeat waited for approval, and she cancelled it. She kept her 20, the cash was gone, and nothing was listed.
- **Cause:** An order that is turned down after a restore [asks its receiver](cancelled-repeat-fails-though-paid.md), but one to the node itself has nobody to ask, and was skipped.
- **Fix:** If it was asked for before the finish, it goes on the operator's list, as other lost local payments do. That holds for a rejection too.
- **Test:** `restores/cancel-takes-back-waiting-local-repeat`, also with `--reject`.
- **Cost:** Its money stays reserved, and the cancel gets `busy`, until the operator decides. One that is first asked for after the finish counts as new.
