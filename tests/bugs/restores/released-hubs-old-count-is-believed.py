"""A node is restored while its hub, on the previous release, runs on a snapshot that nobody has shown to be old yet. Both have
lost a payment to a wallet, which is first repeated after the node's finish.

In the control the hub runs this release.
"""

import time

from frame import run
from operators import Network, carries, link, need, within
from outside import Wallet, allow_loopback_pointers, connect
from programs import PREVIOUS_RELEASE
from restores import has_hub, restore, save, start_accepting_loss
from unbacked import PAYMENTS, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    newest = net.binary
    hubs = newest if control else PREVIOUS_RELEASE

    def at_hub(step) -> None:
        net.binary = hubs
        step()
        net.binary = newest

    at_hub(lambda: net.hub("york", "USD:2"))
    hub = net.main_hub = net.hubs[0]
    a, b = (net.node(name, hub, "10000 USD") for name in "ab")
    link(a, b, "1000 USD")
    allow_loopback_pointers(a)
    wallet = Wallet(net)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    connect(a, b, wallet.answer)
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto"}
    with lost_window(a):
        time.sleep(3)
        save(hub, "old")
        at_hub(hub.start)
        need("the payment", lambda: a.insist("POST", PAYMENTS, order)[1].get("state") == "complete", 60)
        hub.deposit(b, "5 USD")
        time.sleep(3)
        a.stop()
        b.stop()
        restore(hub, "old")
        at_hub(hub.launch)
    time.sleep(5)
    a.must("restore", "--finish")
    b.start()
    need("the hub to be caught", lambda: "gone back" in b.log.read_text())
    hub.stop()
    at_hub(lambda: start_accepting_loss(hub))
    need("the hub", lambda: has_hub(a, b) and carries(a, b), 60)
    a.insist("POST", f"{PAYMENTS}?wait_s=0", order)
    within(15, lambda: a.get(f"{PAYMENTS}/rent")["state"] != "pending")
    got = sum(wallet.got.values())
    return got == 40, f"expected the wallet to get 40 under one key; it got {got}"


run(case)
