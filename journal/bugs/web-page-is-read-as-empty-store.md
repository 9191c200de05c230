# A web page was read as an empty store

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** While a proxy answers 200 with a maintenance page, `restore` says of a sound store that it "has no whole backup for this key".
- **Cause:** The library takes any XML for a listing.
- **Fix:** Only a `ListBucketResult` is one.
- **Test:** `tests/bugs/stores/web-page-is-read-as-empty-store.py`.
- **Cost:** None.
