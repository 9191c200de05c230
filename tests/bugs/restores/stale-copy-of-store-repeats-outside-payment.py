"""A node is restored from an old copy of its store. A later payment to a wallet is first repeated after `--finish`.

The operator gives `--accept-older`, but not with --unaware. The control repeats it before `--finish`.
"""

import shutil
import sys

from frame import run
from operators import Network, need, within
from outside import allow_loopback_pointers, wallet_behind_a_peer
from restores import destroy, has_hub
from unbacked import PAYMENTS, finish_and_charge


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto"}
    a.must("backup", "set", net.folder / "store")
    a.stop()
    shutil.copytree(net.folder / "store", net.folder / "copy")
    a.start()
    need("the first payment", lambda: a.insist("POST", PAYMENTS, order)[1]["state"] == "complete")
    is_unaware = "--unaware" in sys.argv
    destroy(a)
    a.must("backup", "set", net.folder / "copy")
    a.must("restore", *["--accept-older"] * (not is_unaware))
    a.start()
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
