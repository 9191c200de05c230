# A repeat at a new price could neither finish nor close the pieces of its lost payment

- **Found by:** A record of clients' requests.
- **Showed as:** An atomic payment with a timeout of 20 s stayed pending for 50 s.
- **Cause:** The repeat named another total, so the receiver refused each of its bundles, also the one that only closes.
- **Fix:** A bundle with no money closes the pieces whatever total it names. They then go back.
- **Test:** `restores/repriced-repeat-cannot-close-its-pieces`.
