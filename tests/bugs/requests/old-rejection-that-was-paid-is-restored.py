"""Under 7ee4699c a key is rejected, backed up, asked for again and paid. This release restores the backup.

The repeat must find the payment, and not advise a new key. In the control the backup has the payment.
"""

from frame import run
from operators import Network, carries, need
from releases import on_released
from restores import back_up_once, restore_site
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        a, b = net.line(2)
        shop = b.open_account("shop", "USD")
        tom, ann = staff(a, "--move", "10 USD")
        order = ("pay", shop, "30", "USD", "--key", "bill")
        ann.expect(0, "reject", tom.ask(*order))
        if not control:
            back_up_once(a)
        ann.expect(0, "approve", tom.ask(*order))
        need("the payment", lambda: b.balance("shop") == 30)
        if control:
            back_up_once(a)
    net.upgrade_others(a)
    restore_site(a)
    a.must("token", "reset")
    a.must("policy", "reset")
    need("a route", lambda: carries(a, b), 60)
    seen = a.run(*order).code, b.balance("shop")
    return seen == (0, 30), f"expected exit 0, and 30 at the shop; saw {seen}"


run(case)
