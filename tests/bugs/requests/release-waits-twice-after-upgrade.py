"""The release of a review with a memo waits across the upgrade from 7ee4699c, whose approvers were not shown the memo.
Its repeat must get the same id, and that id must still release the money.

The control runs this release throughout.
"""

from frame import run
from operators import Network, need
from releases import on_released, upgrade
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        shop = a.open_account("shop", "USD")
        a.must("account", "screen", "shop")
        paid = a.must("pay", shop, "90", "USD", "--memo", "rent", "--json").json()
        tom, ann = staff(a)
        release = ("review", "release", paid["id"], "--account", "shop")
        first = tom.ask(*release)
    upgrade(a)
    need("the start", a.ready)
    second = tom.ask(*release)
    approved = ann.run("approve", second)
    return first == second and a.balance("shop") == 90, (
        f"expected one id, which releases 90; saw {len({first, second})} ids, approve exit {approved.code}, "
        f"and {a.balance('shop')} at the shop"
    )


run(case)
