# A remittance that its receiver had lost stayed waiting

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** Each cancellation got 202, and each step of the receiver's clerk 404.
- **Cause:** The receiver answered that it knew nothing, and the sender reminded it only of returns.
- **Fix:** On that answer the sender shows the receiver its own signed status. After the finish, the receiver signs `credited` if its operator has credited it, and otherwise opens a review. It does not cancel by itself, since the lost books may have paid it out.
- **Test:** `tests/bugs/restores/lost-remittance-waits-for-ever.py`.
- **Cost:** One more note for each such question.
- **Limits:** The sender must have a status or [the seal of its arrival](remittance-lost-before-its-status-never-ends.md), and must cancel or refresh. The clerk's steps still get 404: a credited one goes back as a refund.
