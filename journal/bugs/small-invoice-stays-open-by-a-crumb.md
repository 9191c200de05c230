# A small invoice stayed open by a crumb, and its sender never stopped

- **Found by:** independent testing of the clients.
- **Showed as:** `ilp-protocol-stream` paid 0.999999874 of an invoice of 1 KES from USD, and then sent the same packet for ever.
- **Cause:** The window for the packet that carries a crumb was a fixed part of the invoice. Here it came to 43 billionths of a dollar, of which rounding took one. That is more than the sender's slippage, so the packet missed its own minimum.
- **Fix:** Each time such a packet misses its minimum the window doubles, up to dust or a twentieth of the invoice, whichever is less.
- **Test:** The invoices of 0.1, 1 and 1.37 KES in `tests/interop/open-payments.test.js`.
- **Cost:** Such a sender overpays by that much at most. An invoice that is worth only a few millionths of the sender's unit can still stay open.
- **Tried first:** On paper: a floor under the crumb, which would be real money in a dear asset.
