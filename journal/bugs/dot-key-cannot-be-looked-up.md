# A payment with the key `.` or `..` could not be looked up or cancelled

- **Found by:** Reading the API's routes.
- **Showed as:** `tallow payment .` said that there is no such route, of a payment that was made.
- **Cause:** Clients resolve those segments of a URL before they send it, even if they are escaped.
- **Fix:** A new payment cannot have such a key, nor a new credit, whose reversal names it in a URL. The repeat of an old one still gets its result.
- **Test:** `a_key_that_no_url_can_name_is_refused`, `tests/bugs/business/dot-key-cannot-be-looked-up.py`.
- **Cost:** A program that used one gets 400.
