"""An upgraded node stops in its search for old failed withdrawals, if one's row is in a store that is down.

With --control the store is up.
"""

import signal

from frame import run
from long_history import move_to_store
from operators import Network, Node, need, within
from programs import THIRD_RELEASE
from releases import on_released
from restores import decide, reviews_of, upgrade, withdraw_cash


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        hub = net.hub("york", "USD:2")
        net.binary = THIRD_RELEASE
        a = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
        a.start()
    with on_released(net):
        hub.deposit(a, "1000 USD")
        withdraw_cash(a, "300")
        hub.must("ledger", "fail", "1", "--reason", "closed")
        need("the money", lambda: (books := a.get("/v1/books")[0])["at_hub"] == "1000.00" and books["reconciled"])
        upgrade(a)
        store = move_to_store(a)
    before = a.balance()
    a.stop(signal.SIGTERM)
    net.upgrade_others()
    away = store if control else store.rename(net.folder / "away")
    a.launch()
    if within(20, lambda: a.process.poll() is not None):
        return False, f"expected the node to run; saw it exit, after {a.log.read_text().splitlines()[-3:]}"
    away.rename(store)
    within(60, lambda: reviews_of(a, "cash"))
    decide(a, "cash", "return")
    return a.balance() == before + 300, f"expected a review that gives back 300; saw {a.balance() - before}"


run(case)
