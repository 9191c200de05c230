# A bucket with an Object Lock was refused

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** `backup set` exits 1 with a bare S3 error for a bucket with a default Object Lock, and for a temporary key.
- **Cause:** A PUT had no checksum, and a session token was dropped unremarked.
- **Fix:** Each PUT has a Content-MD5, and the refusal names AWS_SESSION_TOKEN.
- **Test:** `tests/bugs/stores/locked-bucket-is-refused.py`.
- **Cost:** None.
