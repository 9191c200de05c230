# An exact amount was passed by a cent or two at a receiver that counts in cents

- **Found by:** A lead from independent testing, and a sweep in the engine's rig.
- **Showed as:** An exact 4.33 was delivered as 4.34 or 4.35, within the payer's limit.
- **Cause:** A T04 had narrowed a packet, whose rounded amount showed too low a rate. The last packet was larger, and multiplied the error.
- **Fix:** The last packet is no larger than the one that showed the rate. Otherwise two thirds of the rest go first.
- **Test:** `outside::doubt::cents::an_exact_amount_is_not_passed_on_the_rate_of_a_smaller_packet`.
- **Cost:** Sometimes one more packet.
