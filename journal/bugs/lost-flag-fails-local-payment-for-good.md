# `lost` failed a local payment for good

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A payment to the same node had arrived, and a restore lost it. Its repeat with `lost` failed, used up the key, and was not listed.
- **Cause:** The node asked itself, and its receipt was lost too.
- **Fix:** It is listed for the operator. `pay --file` also sets `lost`, to look for tries that nobody may have made. Those have a later try's key or a used one, and still fail, or each run would list another.
- **Test:** `restores/lost-flag-fails-local-payment-for-good`.
- **Cost:** The operator decides it.
