# The loser of a race for a large invoice pays for the way there and back

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** Two customers paid an invoice of 600 EUR at once, from USD and in pieces. The loser's payment was `returned`, and cost it 0.34 to 1.35 USD. The guide says that it costs nothing.
- **Cause:** [No piece locks an invoice](../all-or-nothing.md), so both payments cross the maker. A return that no budget covers costs both spreads.
- **Fix:** **Open.** None was built. If the first piece locked the invoice, anyone could keep it from being paid with dust. If the operator bore the cost without a budget, a customer could drain the node's capital by racing itself.
- **Test:** `clients/racing-invoice-payer-pays-for-nothing`, which is expected to fail.
- **Cost:** None.
