"""Somebody else pays 10 of a bill of 40, and a lost payment the rest. Its repeat is charged without `sent=`, and
then with it.

In the control the lost payment pays it all, which looks the same to the node.
"""

from decimal import Decimal

from frame import run
from operators import Network
from outside import wallet_behind_a_peer
from unbacked import charges_or_asks, finish_and_charge, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    pay = ("pay", wallet.open("40"), "40", "USD", "--key=rent", "--timeout=5", "--auto")
    wallet.got["incoming1"] = Decimal(0 if control else 10)
    before = a.balance()
    with lost_window(a):
        a.must(*pay)
        cost = before - a.balance()
    repeat = a.run(*pay)
    a.must("restore", "--finish")
    if not charges_or_asks(a, a.must("restore", "--undecided").out, cost):
        return False, "expected a bare line to be charged its cost, or to be refused with nothing charged"
    listed = finish_and_charge(a, f"sent={cost}")
    charged = before - a.balance()
    return repeat.code not in (1, 3) and charged == cost, (
        f"expected the repeat to wait and be charged {cost}; it exited with {repeat.code} ({repeat.last_line}), "
        f"{listed} was undecided, the customer paid {charged} and the wallet has {sum(wallet.got.values())}"
    )


run(case)
