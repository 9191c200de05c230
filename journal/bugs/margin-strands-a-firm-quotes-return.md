# Margin strands a firm quotes return

- **Found by:** Independent testing of remittances.
- **Showed as:** With a margin of 3% on firm quotes, a payment of 20 USD that screening returns does not come back at a still price, and its sender shows nothing of it.
- **Cause:** What left the node was forgotten with the cover.
- **Fix:** The row keeps it. A payment is awaited once its receiver asks for the minimum.
- **Test:** `tests/bugs/remittances/margin-strands-a-firm-quotes-return.py`.
- **Cost:** A byte in each row.
