"""A hub that is lost just after a member's name moved to its new key books the next wire for the old key.

The store works throughout. With --control the site is lost 12 s later.
"""

import time

from frame import run
from operators import Network, need
from restores import has_hub, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    leaked, new = net.node("leaked", hub, "1 USD"), net.node("new", hub, "1 USD")
    hub.must("ledger", "name", leaked.invite, "alice")
    hub.must("backup", "set", net.folder / "store")
    hub.must("ledger", "name", leaked.invite, "leaked")
    hub.must("ledger", "name", new.invite, "alice")
    time.sleep(12 * control)
    restore_site(hub)
    need("the nodes", lambda: has_hub(leaked, new), 90)
    hub.must("restore", "--finish")
    said = hub.must("ledger", "deposit", "alice", "5000", "USD", "--customer", "main", "--key", "wire-1").last_line
    return new.balance() == 5001, (
        f"expected the new key to get the 5000; saw {new.balance() - 1} there, {leaked.balance() - 1} at the old one: {said}"
    )


run(case)
