# A request with no key waited twice after the upgrade

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A refund that waited across the upgrade got a second id when it was repeated. The clerk took that one back, and the first could still be approved and paid.
- **Cause:** Such a repeat is known by the request's stored bytes, which begin with the format's version.
- **Fix:** A node restates each waiting request with no key in today's format as it reads it.
- **Test:** `requests/request-waits-twice-after-upgrade`.
- **Cost:** None.
