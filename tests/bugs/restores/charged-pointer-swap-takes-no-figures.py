"""A customer pays 42 USD to the pointer of a shop in EUR at the same node. A restore loses that, and the price moves 8%.

The operator charges the repeat, with the first answer's figures or else without. The shop must get what it had.
With --exact the order names 40 EUR, which today's price cannot meet. In the control the price stays.
"""

import sys
from decimal import Decimal

from at_home import listed_keys, shop_in_euros
from firm import must
from frame import run
from operators import Network, carries, need, within
from outside import allow_loopback_pointers, api_url
from unbacked import PAYMENTS, decide_all, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    way, shop = shop_in_euros(net)
    a = way.sender
    allow_loopback_pointers(a)
    must(a, "PUT", "/v1/accounts/shop", {"method": "EUR@york", "interledger": {"spsp": True}})
    order = {"key": "k", "to": f"{api_url(a)}/pay/shop", "amount": "42", "mode": "auto", "timeout_s": 4}
    order |= {"deliver": "40"} if "--exact" in sys.argv else {}
    with lost_window(a):
        first = must(a, "POST", PAYMENTS, order)
        need("the payment", lambda: first["state"] == "complete", 0)
        if not control:
            way.feed.prices = '{"EUR": "1.08"}'
    a.must("token", "reset")
    need("the price", lambda: carries(a, way.maker) and (it := a.quote(shop, "42")) and (control or it < 39), 60)
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    a.must("restore", "--finish")
    said = decide_all(a, "--charge", f"sent={first['sent']} delivered={first['delivered']}")
    if said.code:
        decide_all(a, "--charge")
    held = within(8, lambda: Decimal(a.get(f"{PAYMENTS}/k")["delivered"]) >= Decimal(first["delivered"]))
    it = a.get(f"{PAYMENTS}/k")
    return held, (
        f"expected {first['delivered']} delivered; the line with figures exited with {said.code}, and the payment is "
        f"{it['state']} with {it['sent']} sent and {it['delivered']} delivered. Listed: {listed_keys(a)}"
    )


run(case)
