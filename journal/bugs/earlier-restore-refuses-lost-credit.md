# An earlier restore made a later one refuse a lost receipt's credit

- **Found by:** Independent testing of the operator's tools. It came from [another fix](lost-credit-takes-new-stream-money-as-its-own.md).
- **Showed as:** After one restore a stream paid 30, which the next backup had, and 20, which a second restore lost. The credit of 50 was refused, as if the payer might have sent more since.
- **Cause:** The memo that a receipt has grown since the restore did not say which restore.
- **Fix:** Its key has the time of the last restore.
- **Test:** `restores/earlier-restore-refuses-lost-credit`.
- **Cost:** A stream's packets look the last restore up, for as long as repeats are expected.
