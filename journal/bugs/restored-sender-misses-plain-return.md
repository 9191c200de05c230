# A restored sender missed the return of a payment with no payee

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** An atomic payment with no payee that came back in its sender's lost window still read as arrived.
- **Cause:** A restored sender asked only about payments that have a status, and one with no payee has none.
- **Fix:** It asks about these too, and the receiver answers whether it has begun to send the payment back. If so, the payment is listed as any lost return is, and no money moves. A "no" ends the question, since a later return announces itself. These questions have their own turns, so that they hold up no status.
- **Test:** `restores/restored-sender-misses-plain-return`, and `restores/only-returned-plain-payments-are-listed`.
- **Cost:** A new answer to a note. After a restore, a second reading of the history, and a note for each atomic payment in it, at up to 100 a second.
- **Limits:** A receiver on 7ee4699c cannot answer, and is asked once a minute for a day. The oldest are asked about first, so a day covers about 8 million.
