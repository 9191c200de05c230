"""A payment to a wallet that left after `backup off` is first repeated two days after `restore --finish`.

The control repeats it within the day.
"""

from frame import run
from operators import Clock, Network, need, within
from outside import wallet_behind_a_peer
from unbacked import PAYMENTS, finish_and_charge, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto"}
    with lost_window(a):
        need("the first payment", lambda: a.insist("POST", PAYMENTS, order)[1]["state"] == "complete")
    finish_and_charge(a)
    Clock(a).set_ahead(0 if control else 2 * 86_400)
    a.restart()
    a.insist("POST", f"{PAYMENTS}?wait_s=0", order)
    within(15, lambda: a.get(f"{PAYMENTS}/rent")["state"] != "pending")
    got = sum(wallet.got.values())
    return got == 40, f"expected the wallet to get 40 under one key; it got {got}"


run(case)
