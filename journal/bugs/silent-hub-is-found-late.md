# After a silent outage, payments were refused for a hub that was back

- **Found by:** Independent testing of [the fix for long outages](long-outage-outlasts-its-hub.md).
- **Showed as:** "The hub is down", once in eight returns of a hub whose machine had dropped every call.
- **Cause:** Such a call lasts 2 s, and sends nothing in its last second. The pause came after that, so 2 s could pass with no call.
- **Fix:** The pause counts from the call's beginning.
- **Test:** The end of `an_endpoint_that_has_been_gone_for_a_day_is_still_dialled_each_second` in `crates/net`.
- **Cost:** A silent endpoint always has one call open.
