"""A restore loses a quoted payment of 20 to a shop of the same node, whose ceiling is then lowered. The charge of its repeat must
be refused with that reason, and leave it listed. Once the shop has room, the same line makes it.

With --closed the shop is closed instead.
"""

import sys

from at_home import listed_keys, restore_beside, shop_in_dollars
from firm import must
from frame import run
from operators import Network, need
from restores import back_up_once
from unbacked import decide_all

AMINA, SHOP, IS_CLOSED = "/v1/accounts/amina", "/v1/accounts/shop", "--closed" in sys.argv


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, b, shop = shop_in_dollars(net, "20")
    back_up_once(a)
    order = {"key": "k", "to": shop, "amount": "20"}
    order |= {"quote": must(a, "POST", f"{AMINA}/quotes", order)["id"], "mode": "atomic"}
    need("the payment", lambda: must(a, "POST", f"{AMINA}/payments", order)["state"] == "complete", 0)
    had = a.balance("shop")
    restore_beside(a, b)
    must(a, "POST", f"{AMINA}/payments?wait_s=0", order)
    if IS_CLOSED:
        must(a, "DELETE", SHOP)
    else:
        a.put(SHOP, {"method": "USD@york", "ceiling": "5"})
    a.must("restore", "--finish")
    early = decide_all(a, "--charge")
    is_said = early.code == 3 and ("no such account" if IS_CLOSED else "ceiling") in early.err
    waits = listed_keys(a), a.balance("amina"), a.balance("amina", field="reserved")
    a.restart()
    a.put(SHOP, {"method": "USD@york", "reopen": IS_CLOSED})
    late = decide_all(a, "--charge")
    end = late.code, a.get(f"{AMINA}/payments/k")["state"], a.balance("amina"), a.balance("shop"), listed_keys(a)
    return is_said and waits == (["k"], 20, 20) and end == (0, "complete", 0, had, []), (
        f"expected a refusal, and then the shop to have {had}; saw {early.code} ({early.err.strip()}), {waits}, and then {end}"
    )


run(case)
