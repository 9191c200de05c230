# A payroll that grew in the lost window lost its approval

- **Found by:** A reading of [the fix for a payroll that was repeated in part](half-repeated-file-loses-its-approval.md).
- **Showed as:** A payroll waits in the backup. A lost run corrects one row and adds another, and a lost approval pays them all. Its repeat finds no such approval, and the new request lacks the old row. The payee of the corrected row gets 200 for 100.
- **Cause:** The approved id is that of the added row, which the backup never had. Nothing ties it to the inherited rows, and those are unlisted.
- **Not taken:** To let an unknown id, or the new request, stand for inherited rows would approve rows that the lost window may have rejected.
- **Fix:** The node notes that a repeated approval named a file which it does not know. At the finish, the rows that no repeat has reached then ask their receivers, which moves nothing and books what arrived.
- **A second restore** before the finish forgot that note, which was kept under the first, and the payee again got 200. It now holds until a finish.
- **Also not taken:** To let such rows ask after every restore would use up the keys of a payroll that nobody had approved, and list each row to this node for the operator.
- **Test:** `restores/half-repeated-file-loses-its-approval --grown`, and `--twice`.
