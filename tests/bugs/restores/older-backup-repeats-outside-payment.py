"""A node is restored from a store that it had left. A later payment to a wallet is first repeated after `--finish`.

The control repeats it before `--finish`.
"""

from frame import run
from operators import Network, need, within
from outside import allow_loopback_pointers, wallet_behind_a_peer
from restores import has_hub, restore_site
from unbacked import PAYMENTS, finish_and_charge


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto"}
    a.must("backup", "set", net.folder / "store")
    a.must("backup", "set", net.folder / "newer")
    need("the first payment", lambda: a.insist("POST", PAYMENTS, order)[1]["state"] == "complete")
    restore_site(a)
    allow_loopback_pointers(a)
    need("the hub", lambda: has_hub(a))
    if control:
        a.insist("POST", f"{PAYMENTS}?wait_s=0", order)
    finish_and_charge(a)
    a.insist("POST", f"{PAYMENTS}?wait_s=0", order)
    within(15, lambda: a.get(f"{PAYMENTS}/rent")["state"] != "pending")
    got = sum(wallet.got.values())
    return got == 40, f"expected the wallet to get 40 under one key; it got {got}"


run(case)
