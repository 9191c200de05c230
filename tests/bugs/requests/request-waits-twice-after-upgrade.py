"""A request with no key that waits across the upgrade gets a second id when it is repeated. The clerk takes back the id that
the repeat gave, and the refund can still be approved and paid.

The control runs this release throughout.
"""

import time

from frame import run
from operators import Network, need
from releases import on_released, upgrade
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        paid = a.must("pay", a.open_account("shop", "USD"), "90", "USD", "--refundable", "--json").json()
        tom, ann = staff(a)
        refund = ("refund", paid["id"], "--account", "shop")
        first = tom.ask(*refund)
    upgrade(a)
    need("the start", a.ready)
    second = tom.ask(*refund)
    tom.expect(0, "reject", second)
    left = len(waiting(a))
    approved = ann.run("approve", first)
    time.sleep(1)
    return first == second and a.balance("shop") == 90, (
        f"expected one id, and no refund once it is taken back; saw {len({first, second})} ids, {left} still waiting, "
        f"approve exit {approved.code}, and {a.balance('shop')} at the shop"
    )


run(case)
