"""A node pays a wallet while its hub is down, and is then restored from an earlier copy of its store."""

import shutil
import time
from collections.abc import Callable

from operators import Network, Node, need, within
from outside import allow_loopback_pointers, wallet_behind_a_peer
from restores import destroy, has_hub
from unbacked import PAYMENTS


def is_paid_once(net: Network, then: Callable[[Node], None]) -> tuple[bool, str]:
    """`then` comes after the payment, and starts the hub. The repeat comes after the restore's finish."""
    a, wallet = wallet_behind_a_peer(net)
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto"}
    a.must("backup", "set", net.folder / "store")
    time.sleep(7)  # The backup shows that the hub keeps a count.
    a.stop()
    shutil.copytree(net.folder / "store", net.folder / "copy")
    a.start()
    need("a payment's route", lambda: has_hub(a) and all(peer["up"] for peer in a.peers().values()), 60)
    time.sleep(2)
    net.main_hub.stop()
    need("the first payment", lambda: a.insist("POST", PAYMENTS, order)[1]["state"] == "complete", 60)
    then(a)
    destroy(a)
    a.must("backup", "set", net.folder / "copy")
    a.must("restore")
    a.start()
    allow_loopback_pointers(a)
    need("the hub", lambda: has_hub(a), 60)
    time.sleep(2)
    a.must("restore", "--finish")
    a.insist("POST", f"{PAYMENTS}?wait_s=0", order)
    within(15, lambda: a.get(f"{PAYMENTS}/rent")["state"] != "pending")
    got = sum(wallet.got.values())
    return got == 40, f"expected the wallet to get 40 under one key; it got {got}"


def bring_hub_back(node: Node) -> None:
    node.net.main_hub.start()
    need("the hub", lambda: has_hub(node), 60)
    time.sleep(3)
