"""A receiver moves its store, returns a waiting payment of 100, and is then restored from the store that it left, as with a
config that was saved before the move. It takes that backup for its last, and lets a clerk pay the 100 out.

In the control the store is left by `backup off`, and the payment becomes a review.
"""

import time

from frame import run
from operators import Network, need
from releases import open_bureau
from restores import destroy


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "5000", "USD")
    to, at_bureau = open_bureau(b), ("--account", "bureau")
    b.must("backup", "set", net.folder / "old")
    paid = a.must("pay", to, "100", "USD", "--refundable", "--json").json()["id"]
    time.sleep(7)
    b.must("backup", *(["off"] if control else ["set", net.folder / "new"]))
    b.must("remittance", "return", paid, *at_bureau, "--reason", "no such payee")
    need("the money to be back", lambda: a.balance() == 10000)
    destroy(b)
    b.must("backup", "set", net.folder / "old")
    b.must("restore")
    b.start()
    need("the link", lambda: b.peers()["a"]["up"], 40)
    time.sleep(5)
    warning = b.must("restore", "--finish").err.strip()
    time.sleep(2)
    taken = b.run("remittance", "take", paid, *at_bureau, "--key", "clerk")
    b.run("remittance", "paid-out", paid, *at_bureau, "--reference", "cash")
    return taken.code != 0, (
        f"expected `take` to be refused; saw exit {taken.code}, {b.balance('bureau')} paid out, and the sender has "
        f"{a.balance()} of 10000. The finish warned {warning[:60]!r}"
    )


run(case)
