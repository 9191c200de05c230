# A paused maker's failure said "send it in pieces"

- **Found by:** Using Tallow as a firm would. The payment was in pieces.
- **Cause:** Once a bundle had been cut to fit, the reason for the cut hid any later refusal. It also made a temporary refusal final.
- **Fix:** That reason stands only if the cut left dust.
- **Test:** `minimums::a_paused_maker_is_named_also_to_a_payment_that_is_more_than_its_ladder`.
