# The operator's charge never paid a connector on another node

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** The customer paid 50, and the connector had nothing.
- **Cause:** A charge sent no reimbursement.
- **Fix:** It sends one, and the payment ends when that is taken or refused.
- **Test:** `outside::doubt::the_operators_charge_pays_the_connector`.
- **Cost:** The request waits up to 5 s for it.
