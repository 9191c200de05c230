"""A Tallow node that pays an invoice by its URL overpays it, if another pays a part meanwhile and the price improves between its tries.

The payer is 0.15 s from the maker, and the euro falls by up to 0.3% in each 0.2 s. --control keeps the price still.
"""

import random
from decimal import Decimal

from firm import CONTROL, call, must, open_account, run
from neighbour import limits, link_over_line
from operators import Network, need


def case(net: Network) -> tuple[bool, str, str]:
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}', reprice_ms=100)
    payer, shop, rng, price = corridor.sender, corridor.receiver, random.Random(1), 1.0
    link_over_line(net, payer, corridor.maker, limits(1000, 500), 0.15)
    for node in (payer, shop):
        node.edit_config("[api]\n", "[api]\nprivate_pointers = true\n")
        node.restart()
    need("a quote", lambda: corridor.quote("1"))
    open_account(shop, "shop", method="EUR@york", interledger={"spsp": True})

    def fall() -> None:
        nonlocal price
        price *= 1 - rng.uniform(0, 0.003)
        corridor.feed.prices = f'{{"EUR": "{price:.6f}"}}'

    if not CONTROL:
        net.repeat(0.2, fall)
    received = []
    for key in "abcdefghij":
        invoice = must(shop, "POST", "/v1/accounts/shop/invoices", {"key": key, "amount": "50"})
        order = {"key": key, "to": invoice["url"], "amount": "60", "mode": "auto", "timeout_s": 10}
        call(payer, "POST", "/v1/accounts/main/payments?wait_s=0", order)
        must(shop, "POST", "/v1/accounts/main/payments", order | {"deliver": "25"})
        call(payer, "POST", "/v1/accounts/main/payments", order)
        received.append(shop.get(f"/v1/accounts/shop/invoices/{invoice['id']}")["received"])
    return all(Decimal(it) == 50 for it in received), "50.00 for each invoice", str(received)


run(case)
