# A row that was coming back advised a new key

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** `tallow payment may/bruno` said to pay again under a new key, and `--retry-failed` paid the row once more when it was back. The bureau held two remittances for one wage.
- **Cause:** The command added its words about a file's rows only to a payment that could be tried again at once. One that is coming back can be later, and the node's advice already names a new key.
- **Fix:** They are added whenever `--retry-failed` would pay the row, now or after its return. A file's own listing and the console named no new key in that state.
- **Test:** `clients/returning-row-advises-a-new-key`.
- **Cost:** None.
