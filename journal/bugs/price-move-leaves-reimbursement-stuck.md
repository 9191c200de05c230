# A delivered payment could never end after a lost answer and a price move over 1%

- **Found by:** Independent testing of the fix for [dear-relay-keeps-unquoted-reimbursement](dear-relay-keeps-unquoted-reimbursement.md).
- **Showed as:** The connector got nothing and 100 stayed reserved, even after `unpaid pay` and a charge.
- **Cause:** At a price that nobody confirms, a reimbursement must bring 99% of what is owed. Nothing lifted that.
- **Fix:** A charge of a payment whose reimbursement is waiting lifts that floor and the payment's minimum. The last node lists what is lacking.
- **Test:** `connectors/price-move-leaves-reimbursement-stuck`, `outside::doubt::a_charge_ends_a_reimbursement_that_waits_for_better_terms`.
- **Cost:** After such a charge, a dear relay or maker on the only route can keep most of that one packet. A repeated charge counts as one. Without a charge it still waits.
- **Not taken:** Lifting the floor on `unpaid pay`. A relay could then keep what the last node's operator has advanced.
