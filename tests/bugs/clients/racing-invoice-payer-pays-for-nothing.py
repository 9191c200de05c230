"""Two customers pay one invoice at once, from another currency, with the guide's command. It is larger than one bundle.

In the control the second pays after the first has ended.
"""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from firm import must, open_account
from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    limits = {"USD": "50000", "EUR": "50000"}
    way = net.corridor("200 USD", "200 EUR", '{"EUR": "1.10"}', position_limits=limits)
    way.receiver.put("/v1/trusted-makers", {"makers": [way.maker.get("/v1/status")["id"]]})
    payers = ("amina", "bruno")
    for name in payers:
        open_account(way.sender, name, "800")
    net.hubs[0].must("ledger", "deposit", way.sender.invite, "1600", "USD")
    invoice = must(way.receiver, "POST", "/v1/accounts/main/invoices", {"key": "i", "amount": "600"})

    def pay(name: str) -> None:
        terms = ("--deliver", "600", "--invoice", invoice["id"], "--key", "k", "--account", name)
        way.sender.run("pay", invoice["address"], "700", "USD", *terms)

    with ThreadPoolExecutor(1 if control else 2) as pool:
        list(pool.map(pay, payers))
    read = lambda name: way.sender.get(f"/v1/accounts/{name}/payments/k")
    need("both ends", lambda: all(read(name)["outcome"] in ("arrived", "back", "nothing") for name in payers), 60)
    losers = [name for name in payers if read(name)["state"] != "complete"]
    cost, states = sum(Decimal(800) - way.sender.balance(name) for name in losers), [read(it)["state"] for it in losers]
    return len(losers) == 1 and cost == 0, f"expected the other payment to cost nothing; saw {states}, for {cost} USD"


run(case)
