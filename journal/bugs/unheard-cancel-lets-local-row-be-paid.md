# A cancel that got 429 let a local row be paid

- **Found by:** Independent testing of the fixes for lost payments to the same node.
- **Showed as:** A row to the same node was pending in the backup, and was cancelled and paid otherwise in the lost window. The repeated cancel got 429, the row failed at the finish, and `--retry-failed` paid it. The payee had 60 for a wage of 30.
- **Cause:** The refusal, which came with the fix for [cancels of inherited payments](cancel-ends-inherited-local-payment.md), returned before the row was stopped, and recorded nothing.
- **Fix:** Before the finish, that refusal stops the row's later tries. The try in doubt is still the operator's to decide.
- **Failed attempt:** To stop them after the finish too kept a lost retry from being booked, as `restores/late-local-try-waits-for-the-operator --cancel` showed. Such a row is listed, and its cancel must be repeated once it is decided.
- **Test:** `restores/unheard-cancel-lets-local-row-be-paid`.
- **Cost:** As after any cancel, a lost later try of that row is refused if its repeat comes after the cancel.
