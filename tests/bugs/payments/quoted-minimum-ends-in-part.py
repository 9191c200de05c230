"""A payment in pieces whose minimum is just what its quote delivers ends `partial` with F04, on an idle route at a fixed price.

It is the order that the console sends when it may fall short by "nothing". The second lane is the narrower one.
--control asks for a hundred-millionth less.
"""

from decimal import Decimal

from firm import CONTROL, must, run
from operators import Network


def case(net: Network) -> tuple[bool, str, str]:
    corridor = net.corridor("400 USD", "20000 KES", '{"KES": "0.008"}')
    sender, to = corridor.sender, corridor.receiver.address
    quote = must(sender, "GET", f"/v1/accounts/main/quote?to={to}&amount=750&mode=auto")
    least = Decimal(quote["delivered"]) * (Decimal("0.99999999") if CONTROL else 1)
    order = {"key": "rent", "to": to, "amount": "750", "mode": "auto", "quote": quote["id"], "minimum": f"{least:.9f}"}
    payment = must(sender, "POST", "/v1/accounts/main/payments", order)
    why = payment["failure"]["message"] if payment["failure"] else ""
    return (
        payment["state"] != "partial",
        f"all of the quoted {quote['delivered']} KES to arrive, or nothing",
        f"{payment['state']}, with {payment['sent']} of 750 sent and {payment['delivered']} delivered. {why}",
    )


run(case)
