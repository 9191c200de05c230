"""A payment to a wallet, made just before the site was lost, is paid again when it is repeated after `restore --finish`.

With --store-down the store is gone, which must not stop such a payment.
"""

import sys

from frame import run
from operators import Network
from outside import wallet_behind_a_peer
from restores import restore_site


def case(net: Network, _control: bool) -> tuple[bool, str]:
    (a, wallet), store = wallet_behind_a_peer(net), net.folder / "store"
    a.must("backup", "set", store)
    if is_down := "--store-down" in sys.argv:
        store.rename(net.folder / "away")
    first = a.pay(wallet.address, "40", 30, key="rent", mode="auto")
    if not is_down:
        restore_site(a)
        a.must("restore", "--finish")
        a.edit_config("[api]", "[api]\nprivate_pointers = true")
        a.restart()
    again, got = a.pay(wallet.address, "40", 30, key="rent", mode="auto"), sum(wallet.got.values())
    return first.complete and got == 40, f"expected the wallet to get 40; it got {got}: {first}, and then {again}"


run(case)
