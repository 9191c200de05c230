"""A lost payment of a firm quote that was lost with it cannot be repeated: the node says to ask for a new quote.

At a better price, the repeat with that quote is `returning` for ever, and says that the receiver gets nothing.
"""

from decimal import Decimal
from typing import Any

from frame import run
from operators import Network, need
from restores import back_up_once, restore_site


def case(net: Network, _control: bool) -> tuple[bool, str]:
    corridor = net.corridor("1000 USD", "18000 MXN", '{"MXN": "0.056"}')
    sender, receiver = corridor.sender, corridor.receiver
    net.hubs[0].must("ledger", "deposit", sender.invite, "500", "USD")
    need("a budget", lambda: sender.run("budget", "set", "500", "USD").code == 0)

    def post(route: str, key: str, **more: str) -> Any:
        order = {"key": key, "to": receiver.address, "amount": "100"} | more
        return sender.insist("POST", f"/v1/accounts/main/{route}", order)[1]

    back_up_once(sender)
    quote, unpaid = post("quotes", "rent"), post("quotes", "unpaid")
    need("the payment", lambda: post("payments", "rent", quote=quote["id"])["state"] == "complete")
    balances, price = (sender.balance(), receiver.balance()), corridor.quote("100")
    corridor.feed.prices = '{"MXN": "0.0555"}'
    need("a better price", lambda: corridor.quote("100") not in (price, None))

    restore_site(sender)
    need("a route", lambda: corridor.quote("100"))
    again = post("payments", "rent", quote=quote["id"])
    if "error" in again:
        again = post("payments", "rent", quote=post("quotes", "rent")["id"])
    other = post("payments", "unpaid", quote=unpaid["id"]).get("state")
    told, after = (again["state"], Decimal(again["delivered"]), other), (sender.balance(), receiver.balance())
    return told == ("complete", Decimal(quote["delivered"]), "failed") and after == balances, (
        f"expected the repeat to complete as before, and the unpaid quote to fail; saw {told}, and balances of {after}"
    )


run(case)
