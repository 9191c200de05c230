"""A node is restored while its hub runs on a snapshot, which nobody has shown to be old yet. Both have lost a payment to a
wallet. The other member then calls, the hub stops, and it is restored. The payment is repeated after the node's finish.

The guide says that there is no count if a hub was restored too. In the control the hub is restored before the node starts.
"""

import time

from frame import run
from operators import Network, carries, need, within
from outside import Wallet, allow_loopback_pointers, connect
from restores import has_hub, restore, save, start_accepting_loss
from unbacked import PAYMENTS, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    hub, wallet = net.main_hub, Wallet(net)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    connect(a, b, wallet.answer)
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto"}
    with lost_window(a):
        time.sleep(3)
        save(hub, "old")
        hub.start()
        need("the payment", lambda: a.insist("POST", PAYMENTS, order)[1].get("state") == "complete", 60)
        hub.deposit(b, "5 USD")
        time.sleep(3)
        a.stop()
        b.stop()
        restore(hub, "old")
        start_accepting_loss(hub) if control else hub.launch()
    time.sleep(5)
    b.start()
    if not control:
        need("the hub to be caught", lambda: "gone back" in b.log.read_text())
        hub.stop()
        start_accepting_loss(hub)
    need("the hub", lambda: has_hub(a, b) and carries(a, b), 60)
    a.must("restore", "--finish")
    warns = "--all-repeated" in a.run("status").out
    a.insist("POST", f"{PAYMENTS}?wait_s=0", order)
    within(15, lambda: a.get(f"{PAYMENTS}/rent")["state"] != "pending")
    got, listed = sum(wallet.got.values()), len(a.must("restore", "--undecided", "--json").json())
    return (
        got == 40,
        f"expected the wallet to get 40 under one key; it got {got}, {listed} undecided, status warned: {warns}",
    )


run(case)
