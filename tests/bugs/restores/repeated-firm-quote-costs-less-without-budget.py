"""A budget is raised, and a firm quote made and paid, in the lost window. The payment is repeated after the restore.

In the control the backup has the budget.
"""

from firm import must
from frame import run
from operators import Network, need
from remitting import FUNDS, Remitting
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    it = Remitting(net)
    a = it.sender
    a.put("/v1/budgets/USD@york", {"amount": "1000" if control else "0"})
    back_up_once(a)
    a.put("/v1/budgets/USD@york", {"amount": "1000"})
    quote = must(a, "POST", "/v1/accounts/amina/quotes", {"key": "q", "to": it.to, "amount": "20"})
    need("the payment", lambda: it.send("k", quote=quote["id"])["state"] == "complete", 0)
    restore_site(a)
    need("the repeat", lambda: it.send("k", wait_s=5, quote=quote["id"])["state"] == "complete", 60)
    charged = FUNDS - a.balance("amina")
    return charged == 20, f"expected the firm quote to cost 20; saw {charged}"


run(case)
