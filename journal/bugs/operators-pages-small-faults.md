# Small faults of the operator's pages

- **Found by:** Independent testing of the console.
- **Showed as:** A bar took 10 s to show, a read-only token was sent to the admin's to approve, nothing said who was signed in, and a badge touched its method.
- **Cause:** A fixed pause, one refusal for every route, no answer that named its caller, and a style that overlooks bare text.
- **Fix:** The pause follows the number of nodes. The refusal speaks of roles. `/v1/status` has `caller`. The method is an element.
- **Test:** `tests/browser/staff.test.js`.
- **Cost:** A small network is read each second. A thousand nodes still take 10 s.
