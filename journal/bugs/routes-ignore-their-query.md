# Options and queries were accepted and ignored

- **Found by:** Setting Tallow up as a remittance firm would.
- **Showed as:** `GET /v1/books?until=1` gave today's books. `payment KEY --accept 370 --cover` dropped `--cover`, and so did `--refresh --write-off`, `quote --withdraw KEY --unfunded` and others their last option.
- **Cause:** Only routes that change something refused a query that they do not read. Clap forgives the lack of a required option when a third one conflicts with it.
- **Fix:** Every route in the OpenAPI document is strict, but for payment pointers. Each command line is read a second time with no conflicts, so that every `requires` holds.
- **Not chosen:** Listing the missing conflicts by hand would leave the next option open to the same slip.
- **Test:** `requests/routes-ignore-their-query`.
