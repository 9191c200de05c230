# A reopened account was told that it had never held a currency that it did

- **Found by:** independent testing of the business features
- **Showed as:** Its KES statement got 400.
- **Cause:** The methods of an account that has moved to the disk were looked up only while it was closed.
- **Fix:** They are looked up for every account.
- **Test:** `tests/bugs/business/reopened-account-loses-statement.py`
- **Cost:** One look-up for each account that is shown. A closed account's default method is still the first that it held, so its statement should name one.
