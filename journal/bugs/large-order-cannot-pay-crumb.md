# An invoice's last crumb could not be paid by a large order, from a dear asset, or past many relays

- **Found by:** [The random world](../random-world.md), which leaves invoices with rests of any size. Seeds 50155 and 50611 showed it at 3c0053a3.
- **Showed as:** An invoice in KES lacked under 0.001. A payer who offered up to 15 USD for it got F07 until the timeout. A rest of a billionth of a dollar failed with R01 past several relays. Nothing was sent.
- **Cause:** The size of the packet that [carries a crumb](crumb-of-invoice-cannot-be-paid.md) was a guess: 0.00001 in both assets, or a millionth of the order, and nothing extra within one asset. It could be more than the receiver's dust, or less than rounding takes.
- **Fix:** The guess is gone. If the plan shows that rounding would leave the last packet short, the route is asked for the least that brings the rest, as for any exact amount.
  One unit of a dear asset can still be more than the receiver's dust, so a node keeps up to small change of a packet that a Tallow payer aimed at what is due.
- **Test:** `outside::invoices::a_crumb_is_paid_at_its_least_cost_past_many_relays`, `connectors/large-order-cannot-pay-crumb`, `connectors/crumb-rounds-to-nothing-past-relays`, and the world's `bills`, which no longer excuses it.
- **Tried first:** On paper: a floor without the bound of a millionth, which would cost a payer of bitcoin a dollar; adding the route's worst rounding, which brings too much where no invoice trims it.
