"""A hub of the last release went back and took a deposit. After an upgrade, accept_loss never lets its node rejoin.

With --control it took no deposit on the old data.
"""

from operators import Network, within
from programs import SECOND_RELEASE
from restores import has_hub, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    newest, net.binary = net.binary, SECOND_RELEASE
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "10000 USD")
    save(hub, "old")
    hub.start()
    hub.deposit(a, "50 USD")
    restore(hub, "old")
    hub.start()
    if not CONTROL:
        hub.must("ledger", "deposit", a.invite, "7", "USD", "--customer", "main")
    net.binary = newest
    for owner in (hub, a):
        owner.stop()
        owner.stop_mirrors()
    start_accepting_loss(hub)
    a.start()
    is_up = within(15, lambda: has_hub(a) and a.balance() == (10050 if CONTROL else 10057))
    return is_up, "the node to use its hub again", f"hub up: {has_hub(a)}, balance {a.balance()}"


run(case)
