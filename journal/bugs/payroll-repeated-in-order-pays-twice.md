# A corrected row was paid twice when both runs were repeated after a restore

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** The payee had 200 for a wage of 100.
- **Cause:** The first run went on to try 2 unasked, with its old address. That used up the key of the try that had arrived, so the second run made try 3.
- **Fix:** Only `--retry-failed` goes on to a later try. A try that has arrived as another order ends its series, and leaves its key to a different order for the same node. That order is checked as a new one, approvals included.
- **Test:** `tests/bugs/restores/payroll-repeated-in-order-pays-twice.py`.
- **Cost:** One failed payment's key can be used again, until a day after `restore --finish`.
