"""The only route is refused as "far from other makers'" though its two makers have the same prices, and there is no other.

One converts USD to EUR and is trusted, and the other EUR to KES. Each has a spread of 1.2%. Nobody converts USD to KES, but
the feed that both read lists all three assets. With --control both makers are trusted.
"""

import time

from operators import Feed, Network, link, need
from wire import CONTROL, run

PRICES = {"USD": "1", "EUR": "1.1", "KES": "0.01"}


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2", "KES:2")
    payer, payee, makers = net.node("payer", hub, "10000 USD"), net.node("payee", hub, "1000000 KES"), []
    for name, pair in (("west", ("USD", "EUR")), ("east", ("EUR", "KES"))):
        makers.append(maker := net.maker(name, hub, *(f"1000000 {asset}" for asset in pair)))
        Feed(maker, str({it: PRICES[it] for it in PRICES}).replace("'", '"'))
        maker.restart()
        terms = {"unit": "USD", "methods": [f"{it}@york" for it in pair], "depth": "100000", "loss_budget": "10000"}
        maker.put("/v1/maker", terms | {"position_limits": dict.fromkeys(pair, "1000000"), "spread_ppm": 12000})
    payer.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"] for maker in makers[: 1 + CONTROL]]})
    link(payer, makers[0], "1000 USD@york")
    link(*makers, "1000 EUR@york")
    link(makers[1], payee, "100000 KES@york")
    need("a payment with a minimum", lambda: payer.pay(payee.address, "10", minimum="900").complete)
    time.sleep(2)
    paid = payer.pay(payee.address, "10", 8)
    quote = payer.api("GET", f"/v1/accounts/main/quote?to={payee.address}&amount=10")
    return (
        paid.complete,
        "a payment on the default slippage is complete",
        f"{paid}; the quote: {quote[1].get('delivered') or quote}",
    )


run(case)
