# A payroll that grew in the lost window loses its approval

Open.

- **Found by:** A reading of [the fix for a payroll that was repeated in part](half-repeated-file-loses-its-approval.md).
- **Shows as:** A payroll waits in the backup. A lost run corrects one row and adds another, and a lost approval pays them all. Its repeat finds no such approval, and the new request lacks the old row. The payee of the corrected row gets 200 for 100.
- **Cause:** The approved id is that of the added row, which the backup never had. Nothing ties it to the inherited rows, and those are unlisted.
- **Not taken:** To let an unknown id, or the new request, stand for inherited rows would approve rows that the lost window may have rejected.
- **Test:** `restores/half-repeated-file-loses-its-approval --grown`, which is expected to fail.
