"""A customer pays 20 by a quote to a shop of the same node, and her account is then frozen. A restore loses both.

Both are repeated in their order, and the listed payment is given to `restore --charge`, as the guide says. It must be made.
In the control the account is not frozen. With --no-quote the repeat is made at once, and with --thaw the freeze is lifted
before the charge: both hold.
"""

import sys

from at_home import restore_beside, shop_in_dollars
from firm import must
from frame import run
from operators import Network, need, within
from restores import back_up_once

AMINA = "/v1/accounts/amina"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, shop = shop_in_dollars(net, "20")
    back_up_once(a)
    order = {"key": "k", "to": shop, "amount": "20"}
    if "--no-quote" not in sys.argv:
        order |= {"quote": must(a, "POST", f"{AMINA}/quotes", order)["id"], "mode": "atomic"}

    def requests() -> str:
        state = must(a, "POST", f"{AMINA}/payments?wait_s=2", order)["state"]
        if not control:
            a.put(f"{AMINA}/freeze", {"frozen": True})
        return str(state)

    need("the payment", lambda: requests() == "complete", 0)
    had = a.balance("shop")
    restore_beside(a, b)
    repeat = requests()
    a.must("restore", "--finish")
    listed, said = a.must("restore", "--undecided", "--json").json(), None
    if "--thaw" in sys.argv:
        a.put(f"{AMINA}/freeze", {"frozen": False})
    if listed:
        (lines := net.folder / "paid").write_text("".join(f"{it['id']}\n" for it in listed))
        said = a.run("restore", "--charge", lines)
    held = within(10, lambda: a.balance("shop") == had) and a.balance("amina") == 0
    it = a.get(f"{AMINA}/payments/k")
    return held, (
        f"expected amina to have 0 and the shop {had}; they have {a.balance('amina')} and {a.balance('shop')}. The repeat was "
        f"{repeat}, {len(listed)} were listed, the charge said {said and (said.code, said.last_line)}, and it is {it['state']}: {it['failure']}"
    )


run(case)
