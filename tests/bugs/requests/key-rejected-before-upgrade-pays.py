"""A payment that an approver rejected under 7ee4699c is paid, with no approval, when its key is repeated after the upgrade.

The allowance has been raised meanwhile, which stands for the 24 hours that renew it. The control runs this release throughout.
"""

from frame import run
from operators import Network, need
from releases import on_released, upgrade
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        shop = a.open_account("shop", "USD")
        tom, ann = staff(a, "--move", "100 USD")
        tom.expect(0, "pay", shop, "60", "USD", "--key", "first")
        order = ("pay", shop, "70", "USD", "--key", "fraud")
        ann.expect(0, "reject", tom.ask(*order))
    upgrade(a)
    need("the start", a.ready)
    ann.expect(0, "approve", a.run("policy", "set", "--move", "200 USD").last_line.split()[-1])
    repeat = tom.run(*order)
    return repeat.code == 3 and a.balance("shop") == 60, (
        f"expected exit 3, and 60 at the shop; saw exit {repeat.code}, and {a.balance('shop')}"
    )


run(case)
