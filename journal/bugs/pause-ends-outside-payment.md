# A pause ended a payment to an outside receiver early

- **Found by:** independent testing against a record of clients' requests
- **Showed as:** A payment that waited for room ended `partial` with R02 after 25 s of 600, when its mirrors were paused.
- **Cause:** R02 counted as final, though a pause makes any hop say it. And the five tries that a final code gets were used up by earlier temporary ones.
- **Fix:** R02 is retried until the timeout, and final codes have a count of their own.
- **Test:** `neither_a_late_packet_nor_one_final_reject_ends_a_payment_that_has_waited`
- **Cost:** A path outside the mesh that is always too slow fails only at the timeout.
