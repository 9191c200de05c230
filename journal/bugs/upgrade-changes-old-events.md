# The upgrade changes old events

- **Found by:** Independent testing of the core, by comparing each delivered event with a later replay.
- **Showed as:** After the upgrade from 7ee4699c, a stored `payment_finished` or `payment_returned` has the same id and a new field, `outcome`. A `review` may gain `goes_to_origin`. Only a consumer that compares or hashes a redelivered event is hurt.
- **Cause:** An event is a stored row in today's JSON, and `outcome` is worked out whenever a payment is shown.
- **Open.** No fix has been built. A row has its layout's version, so `Event::of_entry` could leave both fields out of an old one. But the API's schema has one `Payment` for events and answers, and requires `outcome`. Old events would then break the schema, so it must first make the field optional in events.
- **Test:** `payments/upgrade-changes-old-events`, which is expected to fail.
