# After an outage, a batch closed at 40 payments a second

- **Found by:** An independent check of clients' requests under faults.
- **Showed as:** Minutes of pending payments, with the receiver up.
- **Cause:** A closing after a failed try cost a retry, and only deliveries earned retries.
- **Fix:** An answered closing earns them as a delivery does.
- **Test:** The script of the same name in `tests/bugs`.
- **Cost:** None.
