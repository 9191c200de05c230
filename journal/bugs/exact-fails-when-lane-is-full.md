# Exact payments failed for good while their cheap route was full

- **Found by:** An independent check of clients' requests under faults.
- **Showed as:** 8 of 20 failed at once with F04.
- **Cause:** The route was chosen with no minimum, so a dear one with room won, and then fell short.
- **Fix:** A route that cannot deliver the amount within the limit is unfit, so the payment waits for the full one.
- **Test:** `exact_amounts_wait_for_a_full_route_if_the_other_is_too_dear`.
- **Cost:** None.
