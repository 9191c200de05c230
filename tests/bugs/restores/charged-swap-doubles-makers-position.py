"""A maker's customer swaps 400 USD to a shop's EUR at the same node. A restore loses that, and the price moves 6%.

The repeat is listed, and the operator charges it with the first answer's figures. The maker must be long 400 USD, as before.
It may be short 500 USD, so it must then sell no more than 900. In the control the price stays, and the repeat is made by itself.
"""

from decimal import Decimal

from at_home import listed_keys
from firm import must, open_account
from frame import run
from operators import Network, Node, carries, need
from restores import back_up_once, restore_site
from unbacked import decide_all

AMINA = "/v1/accounts/amina/payments"


def position(node: Node) -> Decimal:
    (row,) = [it.split() for it in node.must("prices").out.splitlines() if it.startswith("USD ")]
    return Decimal(row[1]) - Decimal(row[2])


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}', position_limits={"USD": "500", "EUR": "10000"})
    maker = way.maker
    shop = maker.open_account("shop", "EUR")
    amina, _ = open_account(maker, "amina")
    net.hubs[0].must("ledger", "deposit", maker.invite, "400", "USD", "--customer", "amina")
    need("the deposit", lambda: maker.balance("amina") == 400)
    back_up_once(maker)
    order = {"key": "k", "to": shop, "amount": "400", "minimum": "396"}
    first = must(maker, "POST", AMINA, order)
    need("the swap", lambda: first["state"] == "complete" and position(maker) == 400, 3)
    way.feed.file = net.folder / "prices.json"
    if not control:
        way.feed.prices = '{"EUR": "1.06"}'
    restore_site(maker)
    maker.must("token", "reset")
    maker.add_config(f'[feed]\nsource = "{way.feed.file}"\nevery_ms = 200')
    maker.restart()
    need("the price", lambda: carries(maker, way.sender) and maker.quote(shop, "1"), 60)
    must(maker, "POST", f"{AMINA}?wait_s=3", order)
    maker.must("restore", "--finish")
    if not control:
        need("the listing", lambda: listed_keys(maker) == ["k"], 45)
        said = decide_all(maker, "--charge", f"sent={first['sent']} delivered={first['delivered']}")
        need("the charge", lambda: said.code == 0, 0)
    need("the payment", lambda: maker.get(f"{AMINA}/k")["state"] == "complete")
    maker.restart()
    shown = position(maker)
    need("the price", lambda: maker.api("GET", f"/v1/accounts/main/quote?from=EUR@york&to={amina}&amount=1")[0] == 200)
    truth = Decimal(400)
    for number in range(8):
        order = {
            "key": f"back-{number}",
            "from": "EUR@york",
            "to": amina,
            "amount": "200",
            "minimum": "190",
            "timeout_s": 3,
        }
        truth -= Decimal(must(maker, "POST", "/v1/accounts/main/payments", order)["delivered"])
    return shown == 400 and truth >= -500, (
        f"expected the maker to be long 400 USD; it shows {shown}. Once customers have bought all the USD that it will sell, "
        f"its true position is {truth} with a limit of 500, and it shows {position(maker)}"
    )


run(case)
