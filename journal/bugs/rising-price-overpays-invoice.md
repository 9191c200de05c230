# A Tallow payer overpays a shared invoice while the price keeps improving

- **Found by:** The black-box checker, once, in a long run with seed 2033.
- **Showed as:** An invoice of 54.29 received 54.37. The payer was told just what arrived.
- **Cause:** A packet that is declined as too large, and comes again no nearer, [is taken](outside-sender-overpays-invoice.md). A better price at each try makes a sender that fits its packet look like one that cannot.
- **Tried:** To take only a second packet that brings the very same. The payer then never fitted one, and five payments of five failed at their timeout.
- **Fix:** A Tallow payer names the rest that it aimed at. If that is still due, just that is credited.
- **Test:** `connectors/rising-price-overpays-invoice`.
