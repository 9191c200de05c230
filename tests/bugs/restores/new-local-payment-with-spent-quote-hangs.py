"""A restore is finished, and nothing was lost. A customer takes a new firm quote to a shop of the same node, and pays it twice,
under two keys. The second must be refused, or fail by its timeout of 2 s. It must not wait for the operator, with its
money reserved. In the control the node was never restored.
"""

from at_home import restore_beside, shop_in_dollars
from firm import call, must
from frame import run
from operators import Network, need
from restores import back_up_once

AMINA = "/v1/accounts/amina"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, shop = shop_in_dollars(net, "40")
    back_up_once(a)
    if not control:
        restore_beside(a, b)
        a.must("restore", "--finish")
        a.run("restore", "--all-repeated")
    order = {"key": "k", "to": shop, "amount": "20"}
    order |= {"quote": must(a, "POST", f"{AMINA}/quotes", order)["id"], "mode": "atomic", "timeout_s": 2}
    need("the payment", lambda: must(a, "POST", f"{AMINA}/payments?wait_s=5", order)["state"] == "complete", 0)
    status, it = call(a, "POST", f"{AMINA}/payments?wait_s=8", order | {"key": "again"})
    return status != 202, (
        f"expected a refusal or an end; saw {status} after up to 8 s, {it.get('state')}, {it.get('failure') or it.get('error')}, "
        f"and {a.balance('amina', field='reserved')} reserved"
    )


run(case)
