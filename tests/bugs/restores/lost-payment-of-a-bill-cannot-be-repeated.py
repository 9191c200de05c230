"""The repeat of a lost payment of a wallet's bill is refused during the restore, so nobody is charged for it.

The control pays the wallet's address instead of the bill's URL.
"""

from decimal import Decimal

from frame import run
from operators import Network
from outside import wallet_behind_a_peer
from unbacked import charges_or_asks, finish_and_charge, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    pay = ("pay", wallet.address if control else wallet.open("40"), "40", "USD", "--key=rent", "--timeout=5", "--auto")
    before = a.balance()
    with lost_window(a):
        a.must(*pay)
    repeat = a.run(*pay)
    a.must("restore", "--finish")
    if not charges_or_asks(a, a.must("restore", "--undecided").out, Decimal(40)):
        return False, "expected a bare line to be charged its cost, or to be refused with nothing charged"
    listed = finish_and_charge(a, "sent=40")
    charged = before - a.balance()
    return repeat.code not in (1, 3) and charged == 40, (
        f"expected the repeat to wait and be charged 40; it exited with {repeat.code} ({repeat.last_line}), "
        f"{listed} was undecided, the customer paid {charged} and the wallet has {sum(wallet.got.values())}"
    )


run(case)
