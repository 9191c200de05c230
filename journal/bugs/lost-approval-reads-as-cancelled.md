# A lost approval read as cancelled

- **Found by:** Independent testing of the core, by a record of clients' requests.
- **Showed as:** A payroll's row waited in the backup, and its approval was lost. The repeat of `tallow approve` said that it had ended as cancelled. The payee had 100 that nobody was charged, or 200 if the file had been corrected.
- **Cause:** A restore cancelled all that waited, and freed the keys. The request itself lay before the lost window, so nobody repeated it.
- **Fix:** A node's request that moves money is recorded as inherited. It keeps its id and key, so the repeat of an approval, a rejection or a cancel decides it, by the path of any request that was made before the finish. No approver is offered it, since the lost books may have rejected it. An approval [must say `--again`](lost-rejection-is-approved.md), a repeat of the request replaces it, and the finish cancels the rest. It outlasts a new admin token, with which a restore often begins.
- **Not taken:** To let an approval revive a cancelled request would make `cancelled` a wrong answer, and leave its key to another order meanwhile. To ask each receiver at the start would use up the keys, and does nothing for a credit or a payout.
- **Test:** `restores/lost-approval-reads-as-cancelled`, and `restores/lost-approval-is-repeated` for a credit, a refund, a payout and a payment.
- **Cost:** One more kind of record. Such a request reads as waiting until the finish, and not as cancelled from the start.
- **Limits:** An approval that is first repeated after the finish still finds its request cancelled. The unpaid rows of a file that the backup has as approved are cancelled at once, as is all that waits at a hub, where the repeat of a withdrawal must say `--again`. Each must be asked for again under its key.
