# A reimbursement that got F08 was given up at once

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** The connector had nothing.
- **Cause:** Any final code, or twelve others, ended the offer.
- **Fix:** Only the last node's own refusal ends it. After F08 it goes in pieces.
- **Test:** `outside::doubt::a_reimbursement_that_is_too_large_goes_in_pieces`.
- **Cost:** A payment whose last node is gone stays in doubt until the operator charges it.
