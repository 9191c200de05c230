# History that was made while the hub was down went unwitnessed after a restart

- **Found by:** independent testing of the fixes to the journal.
- **Showed as:** a node that was put back to a snapshot did not halt, and 400 could be spent twice.
- **Cause:** which history a batch had followed was kept in memory, as a position of this run. A start took all earlier history for witnessed.
- **Fix:** a start takes all earlier history for unwitnessed, and sends each hub a numbered batch.
- **Test:** the script of this name.
- **Cost:** one commit at the node and at each hub for each start. A node that is put back to before a start halts even if that run confirmed nothing.
