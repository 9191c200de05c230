"""A node that waits for its hub to show that its books are not old goes on taking payments for its customers.

Node a is started from a snapshot while the hub is down. b pays a's customer 150, and is told `complete`. The hub
returns and halts a. Its operator brings back every latest copy, as the log says, and the 150 are nowhere.
With --control a is started from its latest copies.
"""

import time

from frame import run
from operators import need, within
from restores import restore, save


def case(net, control):
    a, b = net.line(2, money="1000 USD", hold="1000 USD")
    hub = net.main_hub
    save(a, "old")
    a.start()
    need("a payment", lambda: b.pay(a.address, "10").complete)
    time.sleep(3)
    hub.stop()
    save(a, "latest")
    restore(a, "latest" if control else "old")
    for config in sorted(a.folder.glob("mirror-*/tallow.toml")):
        a.mirrors.append(net.spawn("mirror", config, net.folder / "mirrors.log", {}))
    a.process = net.spawn("node", a.config, a.log, {})
    need("the wait for the hub", lambda: "to show that the books are not old" in a.log.read_text())
    paid = b.pay(a.address, "150", 5)
    hub.start()
    if not control:
        need("the halt", lambda: a.process.poll() is not None and "Restore the latest" in a.log.read_text())
        restore(a, "latest")
        a.start()
    held = within(15, lambda: a.balance() + b.balance() == 2000)
    return held, (
        f"expected the two customers to have 2000; saw b told {paid}, and then {a.balance()} at a and "
        f"{b.balance()} at b, with losses of {a.lane(b)['loss']} and {b.lane(a)['loss']} on the lane"
    )


run(case)
