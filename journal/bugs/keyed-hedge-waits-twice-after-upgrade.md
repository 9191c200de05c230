# A keyed hedge waited twice after the upgrade

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A hedge that waited across the upgrade got a second id when it was repeated. That one was rejected "for good", and the first was still approved and recorded. The release of a review got a second id too.
- **Cause:** 7ee4699c stored no key beside a waiting hedge or write-off, and today's repeat is looked up by its key. A repeat with no key was known by all that its approver is shown, which for a review now includes its payer, payee and memo.
- **Fix:** A node takes the key from the stored request as it reads it. Since 7ee4699c let several wait under one key, a request whose key has been rejected goes `stale` at its approval. Personal details no longer tell one request from another.
- **Test:** `requests/keyed-hedge-waits-twice-after-upgrade`, `requests/rejected-key-records-its-other-hedge` and `requests/release-waits-twice-after-upgrade`.
- **Cost:** None.
