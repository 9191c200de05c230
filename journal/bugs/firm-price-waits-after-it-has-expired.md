# A payment waited for approval after its firm price had expired

- **Found by:** independent testing of the console.
- **Showed as:** Its asker read that it would be paid, and was warned against paying again. Every approval of it was refused. The approver saw neither the deadline nor that the payee's name had failed its check.
- **Cause:** Every request waited for 7 days, and nothing kept a check.
- **Fix:** Such a request expires with its quote. The deadline follows from the stored request, so it also holds for those that waited at the upgrade. It does not hold for one that came with a restore, or was taken on after its deadline, since those repeat a lost payment. The approver's dialog asks the receiver about the name. A stored result would have missed payments that were never checked.
- **Test:** `tests/browser/waiting.test.js`, "under a policy".
- **Cost:** Approve is disabled until the receiver has answered, for at most 3 s.
