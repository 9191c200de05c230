"""A customer pays 40 to the payment pointer of a shop at the same node, and a restore loses its end. It is repeated,
the node restarts, and the operator charges it. The shop must have what the customer has paid.

With --by-key the charge is `payment --abandon --charge`. With --unpaid the operator says that it was not paid, and with
--abandon abandons it. With --unrepeated nobody repeats it.
"""

import sys

from firm import must, open_account
from frame import run
from operators import Network, carries, need, within
from outside import allow_loopback_pointers, api_url
from restores import back_up_once, restore_site
from unbacked import PAYMENTS, decide_all


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    is_abandoned = "--abandon" in sys.argv
    terms = {"method": "USD@york", "interledger": {"spsp": True}}
    open_account(a, "shop", ceiling="0", **terms)
    order = {"key": "k", "to": f"{api_url(a)}/pay/shop", "amount": "40", "mode": "auto", "timeout_s": 60}
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    back_up_once(a)
    a.put("/v1/accounts/shop", terms)
    need("the payment", lambda: a.get(f"{PAYMENTS}/k")["state"] == "complete", 60)
    restore_site(a)
    allow_loopback_pointers(a)
    a.must("token", "reset")
    a.put("/v1/accounts/shop", terms)
    if "--unrepeated" not in sys.argv:
        must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    a.restart()
    need("the link", lambda: carries(a, b), 60)
    a.must("restore", "--finish")
    early = a.balance("shop")
    if is_abandoned:
        a.run("payment", "k", "--abandon")
    elif "--by-key" in sys.argv:
        a.run("payment", "k", "--abandon", "--charge")
    elif "--unrepeated" not in sys.argv:
        need("figures to be refused", lambda: decide_all(a, "--charge", "sent=30").code == 3, 0)
        decide_all(a, "--send" if "--unpaid" in sys.argv else "--charge")
    within(30, lambda: a.get(f"{PAYMENTS}/k")["state"] in ("complete", "failed"))
    end = a.get(f"{PAYMENTS}/k")["state"], 10000 - a.balance(), a.balance("shop")
    is_paid = not (is_abandoned or "--unpaid" in sys.argv or "--unrepeated" in sys.argv)
    left = early, a.must("restore", "--undecided", "--json").json(), a.balance(field="reserved")
    return end == (("complete", 40, 40) if is_paid else ("failed", 0, 0)) and left == (0, [], 0), (
        f"expected it to end as the operator says; its state, cost and yield are {end}, and it left {left}"
    )


run(case)
