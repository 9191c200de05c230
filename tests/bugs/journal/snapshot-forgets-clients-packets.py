"""A node that is put back to a snapshot does not halt if all that it lost were its ILP clients' packets.

A client pays another at the same node 400 in packets. Twenty seconds later, with the hub up throughout, the machine
is put back. The node serves the old balances. With --control the 400 go as a payment, and the node halts.
"""

import shutil
import signal
import time

from frame import run
from operators import need, within
from restores import copies, restore
from wire import Client, fulfill, pay, plain


def case(net, control):
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1 USD")
    payer = Client(a, "payer", largest_packet="100")
    shop = Client(a, "shop", lambda prepare: fulfill(prepare.data), largest_packet="100")
    hub.must("ledger", "deposit", a.invite, "400", "USD", "--customer", "payer")
    time.sleep(3)

    for process in (a.process, *a.mirrors):
        process.send_signal(signal.SIGSTOP)
    for number, folder in enumerate(copies(a)):
        shutil.copytree(folder, net.folder / f"old-{number}")
    for process in (a.process, *a.mirrors):
        process.send_signal(signal.SIGCONT)

    def spend():
        return [payer.send(plain(shop.address, "100")) for _ in range(4)]

    if control:
        pay(a, {"key": "bill", "to": shop.address, "amount": "400"}, 5, "payer")
    else:
        spend()
    need("the shop to be paid", lambda: shop.balance() == 400)
    time.sleep(20)

    restore(a, "old")
    for config in sorted(a.folder.glob("mirror-*/tallow.toml")):
        a.mirrors.append(net.spawn("mirror", config, net.folder / "mirrors.log", {}))
    a.process = net.spawn("node", a.config, a.log, {})
    if within(8, lambda: a.process.poll() is not None):
        return "these books are old" in a.log.read_text(), "the node has halted"
    seen = f"the payer with {payer.balance()} and the shop with {shop.balance()}"
    return False, f"expected a halt; saw {seen}, and the same 400 sent again: {spend()}"


run(case)
