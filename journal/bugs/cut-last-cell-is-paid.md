# A file that was cut inside its last cell was paid

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** `emp-117` read `emp-11`, and the whole file then paid that wage again.
- **Cause:** A last row with no line end was refused only if it had too few cells.
- **Fix:** It is also refused if its last cell is not quoted and bears on the payment, which is any column but `memo` and those that are ignored.
- **Test:** `tests/bugs/clients/cut-last-cell-is-paid.py`, and `an_amount_in_doubt_is_refused`.
- **Cost:** Some programs write no final line end. Their files need one added, or a last column such as `memo` or `#end`. The error says so.
