# An invoice that was voided while screening held its part raised `invoice_closed` twice

- **Found by:** Independent testing of the clients.
- **Showed as:** The review's decision raised the event again. After a return the invoice stayed `closed`, though it kept nothing.
- **Cause:** Every row of a closed invoice raised the event, and a decision changed the state only of one that was `processing`.
- **Fix:** A closed invoice raises its event once nothing of it is held. One whose parts have all been returned becomes `void`.
- **Test:** `business/voided-invoice-closes-twice`.
- **Cost:** The event waits for the decision, as `invoice_paid` does.
