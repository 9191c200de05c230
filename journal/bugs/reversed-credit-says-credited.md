# `tallow deposit` said "Credited" for a credit that had been reversed

- **Found by:** Independent testing from other projects' bug reports.
- **Showed as:** The same deposit after its reversal exited 0 with "Credited 60.00", and the balance was 0.
- **Cause:** A repeat returns the first credit, and nothing in it told of the reversal.
- **Fix:** The answer has `reversed`. The command says so, and exits with 3.
- **Test:** `tests/bugs/business/reversed-credit-says-credited.py`.
- **Cost:** One more look-up for a repeated credit.
