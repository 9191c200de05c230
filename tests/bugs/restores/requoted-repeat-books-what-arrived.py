"""A customer with a fee pays a firm quote of 100 in the lost window. It is asked for and paid again, at a price 0.5% better.

With --worse the price is 0.5% worse. With --deliver the quote fixes what arrives. With --other the key is first repeated
for 200. With --first the repeat names the first quote, and with --unpaid that quote had never been paid.
With --released the receiver runs 7ee4699c, and the repeat may cost only what had left. So it does with --margin, where it
must cost its price, and with --more, where the key is repeated for 200 and only the money is judged.
"""

import sys
from decimal import Decimal
from typing import Any

from firm import must
from frame import run
from operators import Network, need
from programs import PREVIOUS_RELEASE
from releases import RELEASED
from restores import back_up_once, restore_site

IS_MORE, IS_UNPAID, IS_EXACT = "--more" in sys.argv, "--unpaid" in sys.argv, "--deliver" in sys.argv
MAY_COST_LESS = "--released" in sys.argv or IS_MORE
IS_RELEASED = MAY_COST_LESS or "--margin" in sys.argv
ACCOUNT = "/v1/accounts/amina"


def case(net: Network, control: bool) -> tuple[bool, str]:
    newest, node = net.binary, net.node

    def node_of_its_release(name: str, *terms: Any, **more: Any) -> Any:
        net.binary = {"receiver": RELEASED, "maker": PREVIOUS_RELEASE}.get(name, newest) if IS_RELEASED else newest
        made = node(name, *terms, **more)
        # Only a maker of the previous release talks to both ends, and it has yet to restart.
        net.binary = PREVIOUS_RELEASE if IS_RELEASED else newest
        return made

    net.node = node_of_its_release  # type: ignore[method-assign]
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    net.binary = newest
    a, b = way.sender, way.receiver
    net.hubs[0].must("ledger", "deposit", a.invite, "2000", "USD")
    need("a budget", lambda: a.run("budget", "set", "1000", "USD").code == 0)
    a.open_account("amina", "USD")
    a.must("deposit", "300", "USD", "-a", "amina")
    a.put(f"{ACCOUNT}/fee", {"share_ppm": 10_000, "credit_to": "main"})

    def quote(amount: str = "100") -> Any:
        side = "deliver" if IS_EXACT else "amount"
        return must(a, "POST", f"{ACCOUNT}/quotes", {"key": f"q{amount}", "to": b.address, side: amount})

    def pay(quote: Any, key: str = "k") -> Any:
        order = {"key": key, "to": b.address, "amount": quote["amount"], "quote": quote["id"]}
        return must(a, "POST", f"{ACCOUNT}/payments?wait_s=30", order)

    back_up_once(a)
    first, price = quote(), way.quote("100")
    need("the payment", lambda: IS_UNPAID or pay(first)["state"] == "complete", 0)
    if not control:
        way.feed.prices = '{"EUR": "1.005"}' if "--worse" in sys.argv else '{"EUR": "0.995"}'
        need("the new price", lambda: way.quote("100") not in (price, None), 60)
    restore_site(a)
    a.must("token", "reset")
    need("a quote", lambda: way.quote("100"), 60)

    named = quote("200" if IS_MORE else "100")
    if "--other" in sys.argv:
        other = pay(quote("200"))
        a.must("restore", "--finish")
        if (other["state"], a.balance("amina")) != ("failed", 300):
            return False, f"expected the order for 200 to fail; saw {other}"
        a.insist("DELETE", f"{ACCOUNT}/quotes/q200")
    if "--first" in sys.argv:
        named = first
    if IS_UNPAID:
        if (lost := pay(first))["state"] != "failed":
            return False, f"expected the quote that was never paid to fail; saw {lost}"
        named = quote()
    end = pay(named, "new" if IS_UNPAID else "k")
    arrived, cost, sent = b.balance() - 10000, 300 - a.balance("amina"), Decimal(end["sent"])
    is_priced = 99 < cost <= 100 if MAY_COST_LESS else cost == Decimal(named["amount"])
    is_once = arrived == Decimal((named if IS_UNPAID else first)["delivered"])
    is_true = (Decimal(end["delivered"]), sent) == (arrived, cost) and (IS_MORE or end["state"] == "complete")
    is_free = a.insist("GET", f"{ACCOUNT}/quotes/{named['key']}")[0] == 404
    return is_priced and is_once and is_true and is_free, (
        f"expected one payment at its price, as it is reported; {arrived} arrived and {cost} was charged for a quote of "
        f"{named['amount']}, which is closed: {is_free}. It is {end['state']}, with sent {sent} and delivered {end['delivered']}"
    )


run(case)
