# A key that was rejected before the upgrade can be paid after it

**Open.** No fix was built.

- **Found by:** Independent testing of the operator's tools.
- **Shows as:** An approver rejects a payment of 70 under 7ee4699c. After the upgrade its repeat is a new request, and is paid once the allowance has room. No limit of the policy is passed.
- **Cause:** [A rejection's mark](rejected-payment-is-paid-by-asking.md) is written only by this release. 7ee4699c treats such a key the same way.
- **Why it stays:** That release dropped the key's scope when a request ended. What is left is the text that the approver saw, in rows of the history that are found by the approval's id.
  A migration would have to read the whole history, from the store too under retention, recover keys from that text, and hold every payment under a policy until it was done.
  It would also close keys that a client had been free to use again.
- **Test:** `requests/key-rejected-before-upgrade-pays`, which is expected to fail.
