"""A lost outside payment that is repeated during the restore is paid again if its approval comes after `--finish`.

In the control the approval comes just before `--finish`.
"""

from approvers import require_approval, waiting
from frame import run
from operators import Network, need, within
from outside import wallet_behind_a_peer
from unbacked import PAYMENTS, finish_and_charge, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    ann = require_approval(a)
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto"}
    before = a.balance()
    with lost_window(a):
        a.insist("POST", PAYMENTS, order)
        a.must("approve", waiting(a), "--token", ann)
        need("the first payment", lambda: a.get(f"{PAYMENTS}/rent")["state"] == "complete")
    need("the repeat to wait", lambda: a.insist("POST", PAYMENTS, order)[0] == 403)
    approval = waiting(a)
    if control:
        a.must("approve", approval, "--token", ann)
    charged = finish_and_charge(a)
    a.run("approve", approval, "--token", ann)
    within(10, lambda: a.get(f"{PAYMENTS}/rent")["state"] != "pending")
    got = sum(wallet.got.values())
    return got == 40, (
        f"expected the wallet to get 40 once; it got {got}, the customer paid {before - a.balance()}, "
        f"and `restore --undecided` had listed {charged}"
    )


run(case)
