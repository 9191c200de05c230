# A receipt never closes if its sender heard no answer before it was settled

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** A first piece arrived, its answer was lost, and the operator charged it. The receipt never closed.
- **Cause:** `open_end` kept a closing only if the receiver had been heard.
- **Fix:** It keeps one if anything may have arrived.
- **Test:** `payments/receipt-of-unanswered-piece-never-closes`.
- **Cost:** A closing is also sent to a receiver that had nothing.
