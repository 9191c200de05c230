# A key that was rejected before the upgrade can be paid after it

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** An approver rejected a payment of 70 under 7ee4699c. After the upgrade its repeat was a new request, and was paid once the allowance had room. No limit of the policy was passed.
- **Cause:** [A rejection's mark](rejected-payment-is-paid-by-asking.md) is written only by this release. 7ee4699c kept only the words that the approver saw.
- **Fix:** A node or hub reads those words once, and closes each key that is unused and does not wait. With fewer than 50 decisions they are all in memory, and the start does it. Otherwise it reads the history while it serves, and staff's keyed requests wait for an approver until it is done. It had first been argued that this would hold every payment, and nothing was built.
- **Test:** `requests/key-rejected-before-upgrade-pays`, and `requests/every-kind-of-old-rejection-is-final` for the other kinds, a hub and a long history. `requests/old-rejection-is-read-from-the-store` and `requests/old-rejection-that-was-paid-is-restored` try a store that is away, and a restore.
- **Cost:** One reading of the history, from the store too under retention, with no allowance meanwhile. A restart begins it again. A client can no longer reuse such a key. A hub's standby of 7ee4699c cannot read the record of the first that is closed.
- **Limits:** If a restore comes before the reading, the lost books may have paid such a key. So a node reads only once it expects no repeats, and a hub at its next start. A hedge had no key in that release's words, and a hub's reference of over 140 bytes was cut, so those stay free. If the only copy of old rows is lost with its store before the reading has ended, it never ends, and every keyed request of staff waits for an approver.
