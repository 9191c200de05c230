"""`restore --charge` takes the whole limit of an exact outside payment, not what it cost.

The control pays the same 30 as a plain amount.
"""

from frame import run
from operators import Network, need
from outside import wallet_behind_a_peer
from unbacked import PAYMENTS, finish_and_charge, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    order = {"key": "rent", "to": wallet.address, "mode": "auto"}
    order |= {"amount": "30"} if control else {"amount": "100", "deliver": "30"}
    before = a.balance()
    with lost_window(a):
        first = a.insist("POST", PAYMENTS, order)[1]
        need("the first payment", lambda: first["state"] == "complete" and first["sent"] == "30.00", 0)
    a.insist("POST", f"{PAYMENTS}?wait_s=0", order)
    need("the charge", lambda: finish_and_charge(a) == 1, 0)
    end, charged = a.get(f"{PAYMENTS}/rent"), before - a.balance()
    return charged == 30, (
        f"expected a charge of 30, as the first answer said; the customer paid {charged}, the wallet got "
        f"{sum(wallet.got.values())}, and it reads {end['state']}, sent {end['sent']}, delivered {end['delivered']}"
    )


run(case)
