"""A swap is pending in the backup, and completes in the lost window. It is repeated, and the operator charges it.

The node restarts meanwhile, and the swap's timeout passes. With --atomic that is its mode. With --unpaid the operator says
that it was not paid, and with --abandon abandons it.
"""

import sys
import time

from firm import must
from frame import run
from operators import Network, carries, link, need, within
from restores import back_up_once, restore_site
from unbacked import PAYMENTS, decide_all


def case(net: Network, _control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a, maker = way.sender, way.maker
    net.hubs[0].deposit(a, "5000 EUR")
    link(a, maker, "1000 EUR@york")
    shop, balance = a.open_account("shop", "EUR"), a.balance(asset="USD")
    need("a quote", lambda: a.quote(shop, "100"))
    mode = "atomic" if "--atomic" in sys.argv else "auto"
    order = {"key": "k", "to": shop, "amount": "100", "minimum": "98", "timeout_s": 20, "mode": mode}
    maker.must("maker", "pause")
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    expires = time.monotonic() + order["timeout_s"]
    back_up_once(a)
    maker.must("maker", "resume")
    need("the swap", lambda: must(a, "POST", PAYMENTS, order)["state"] == "complete", 0)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, maker), 60)
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    a.must("restore", "--finish")
    time.sleep(max(0, expires - time.monotonic()))
    a.restart()
    need("a price", lambda: carries(a, maker) and a.quote(shop, "100"), 60)
    waited = a.get(f"{PAYMENTS}/k")["state"] == "pending" and a.balance("shop") == 0
    if "--abandon" in sys.argv:
        a.api("POST", f"{PAYMENTS}/k/abandon", {})
    else:
        decide_all(a, "--send" if "--unpaid" in sys.argv else "--charge")
    within(30, lambda: a.get(f"{PAYMENTS}/k")["state"] in ("complete", "failed"))
    state, cost, got = a.get(f"{PAYMENTS}/k")["state"], balance - a.balance(asset="USD"), a.balance("shop")
    is_paid = not {"--abandon", "--unpaid"} & set(sys.argv)
    is_right = (state, cost) == ("complete", 100) and got >= 98 if is_paid else (state, cost, got) == ("failed", 0, 0)
    left = a.must("restore", "--undecided", "--json").json(), a.balance(field="reserved")
    return waited and is_right and left == ([], 0), (
        f"expected it to wait, and end as the operator says; it waited: {waited}, is {state}, "
        f"cost {cost}, brought {got}, and left {left}"
    )


run(case)
