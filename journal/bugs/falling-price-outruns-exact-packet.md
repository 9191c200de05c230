# A falling price kept an invoice from being paid over STREAM

- **Found by:** [The random world](../random-world.md), in seed 101304 at 5d92f10f.
- **Showed as:** A dozen tries in a row fell short by a ten-thousandth, and the payment failed with most of its amount unused. Nothing was sent.
- **Cause:** Each try aimed at just what was due, at the rate of the one before. It passed only if the price had not fallen meanwhile.
- **Fix:** Towards a Tallow node, each try from the third on also adds what the earlier ones lacked, within the order's amount.
- **Test:** `outside::invoices::an_invoice_is_paid_while_the_price_falls_between_all_tries`.
- **Cost:** Such a payment may cost more by as much as the price had fallen. Beyond a connector nothing changes, since a flat fee also leaves packets short, and nobody trims what is over.
