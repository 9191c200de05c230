# A webhook that was given another account posted the former account's events to the new server

- **Found by:** independent testing of the API and business features.
- **Showed as:** The new owner's server got a credit of the former account, and missed its own earlier ones.
- **Cause:** The cursor and the refused events were stored by the name alone.
- **Fix:** The account is stored with them, and a webhook whose account differs begins afresh. Refused events from before that are dropped if they name another account.
- **Test:** `a_webhook_that_is_given_another_account_keeps_nothing_of_the_last` in the server's tests, and the script in `tests/bugs`.
- **Cost:** None.
