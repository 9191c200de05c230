# An order with a large limit cannot pay an invoice's last crumb from another currency

- **Found by:** [The random world](../random-world.md), which leaves invoices with rests of any size.
- **Shows as:** An invoice in KES lacks under 0.001. A payer who offers up to 15 USD for it gets F07 until the timeout, and nothing is sent.
- **Cause:** The packet that [carries a crumb](crumb-of-invoice-cannot-be-paid.md) is 0.00001 in both assets, or a millionth of the order's amount if that is less. That can be more than the receiver lets such a packet bring.
- **Way round:** Offer less, or pay the rest in the invoice's own asset.
- **Test:** The script `bills` of the world counts it under this name.
