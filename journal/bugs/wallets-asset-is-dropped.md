# The asset that Open Payments names was thrown away

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** 1,000 KES due was paid as 1,000 USD, and a receiver that names no asset could not be paid.
- **Cause:** Only the STREAM reply was asked for the asset and the scale.
- **Fix:** The wallet's asset and scale travel with the details. They serve if the reply names none, and a reply that names others stops the payment before any money moves.
- **Test:** `the_wallets_asset_serves_a_receiver_that_names_none_and_stops_one_that_names_another`.
- **Cost:** A new stored field.
