# A row that was only taken back is called stopped

- **Found by:** Independent testing of clients.
- **Showed as:** A row that had only waited was paid another way and cancelled. The command said "Stopped", and `--retry-failed` asked for it again. An approver saw nothing wrong, and 100 USD were paid. It took a retry that overlapped the cancel, or a node that went away after its answer.
- **Cause:** The node answered `failed` and `cancelled` both for a row that it stopped and for one that it took back. The command guessed which from later lookups, and a failed lookup meant "Stopped". The API and `--json` never showed the difference.
- **Fix:** The answer is `cancelled` only if the node has recorded that the row is stopped. One that is taken back has a failure and advice of its own. The command looks nothing up afterwards.
- **Test:** `requests/taken-back-row-is-called-stopped`, in both forms, and `requests/cancel-says-whether-its-row-is-stopped` for the API.
- **Cost:** None.
- **Limits:** The command of 7ee4699c says "Stopped" of any failed payment, so also of one that a new node has taken back.
