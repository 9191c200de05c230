"""A swap to the same node is pending in the backup, and completes in the lost window. After the restore its customer sees it
pending, and cancels it. It is repeated, and the operator charges what is listed, so the shop must have its money.

With --late the cancel follows the repeat. With --unbacked the backup lacks the swap, and the cancel comes while its repeat waits
for a price. In the control nobody cancels.
"""

import sys

from at_home import listed_keys, restore_beside, shop_in_euros
from firm import must
from frame import run
from operators import Network, need, within
from restores import back_up_once
from unbacked import PAYMENTS, decide_all

IS_UNBACKED = "--unbacked" in sys.argv
IS_LATE = "--late" in sys.argv or IS_UNBACKED


def case(net: Network, control: bool) -> tuple[bool, str]:
    way, shop = shop_in_euros(net)
    a, balance = way.sender, way.sender.balance(asset="USD")
    order = {"key": "k", "to": shop, "amount": "100", "minimum": "98", "timeout_s": 120}
    if not IS_UNBACKED:
        way.maker.must("maker", "pause")
        must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    back_up_once(a)
    way.maker.run("maker", "resume")
    need("the swap", lambda: must(a, "POST", PAYMENTS, order)["state"] == "complete", 60)
    first = a.get(f"{PAYMENTS}/k")
    if not control:
        way.maker.must("maker", "pause")
    restore_beside(a, way.maker)
    if IS_LATE:
        must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    cancel = None if control else a.api("POST", f"{PAYMENTS}/k/cancel?wait_s=2")[0]
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    need("its wait or end", lambda: listed_keys(a) or a.get(f"{PAYMENTS}/k")["state"] != "pending", 60)
    a.must("restore", "--finish")
    decide_all(a, "--charge", f"sent={first['sent']} delivered={first['delivered']}")
    within(10, lambda: a.get(f"{PAYMENTS}/k")["state"] != "pending")
    state, cost, got = a.get(f"{PAYMENTS}/k")["state"], balance - a.balance(asset="USD"), a.balance("shop")
    return (state, cost) == ("complete", 100) and got >= 98, (
        f"expected the shop to have 98 or more; the cancel got {cancel}, and it is {state}, cost {cost} and brought {got}"
    )


run(case)
