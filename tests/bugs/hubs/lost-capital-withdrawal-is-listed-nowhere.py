"""A withdrawal of all a node's capital that a hub's restore loses is neither ordered again nor listed, if the node's
equity has fallen by a cent since. With --dead-peer it stays the same, but a peer with a hold of 100 is down. With
--working-store the backup is on, so the bank has yet to pay. With --control nothing happens after the withdrawal.
"""

import sys
from decimal import Decimal

from frame import run
from operators import Network, link, need, within
from restores import back_up_once, has_hub, listed, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.maker("a", hub, "500 USD")
    is_paid = "--working-store" not in sys.argv
    if "--dead-peer" in sys.argv:
        link(a, peer := net.node("peer", hub, "100 USD"), "100 USD")
    back_up_once(hub) if is_paid else hub.must("backup", "set", net.folder / "store")
    a.must("withdraw", "500", "USD@york", "--key", "profit")
    if is_paid:
        hub.must("ledger", "confirm", "1", "--reference", "wire-1")
    if "--dead-peer" in sys.argv and not control:
        peer.stop()
    elif not control:
        a.must("deposit", "0.01", "USD", "--key", "goodwill")
    restore_site(hub)
    need("the node", lambda: has_hub(a) and a.get("/v1/books")[0]["reconciled"], 90)
    is_shown = within(30, lambda: hub.must("ledger", "withdrawals", "--json").json() or listed(a))
    hub.must("restore", "--finish")
    (day,) = hub.must("ledger", "close", "2026-01-01", "--json").json()["assets"]
    excess = Decimal(day["available"]) + Decimal(day["in_holds"]) - 500 - 100 * ("--dead-peer" in sys.argv)
    return is_shown, (
        f"expected the withdrawal of 500 to be ordered again or listed; saw {listed(a)} to make good, {excess} too much "
        f"in the hub's balances, and the problems {a.get('/v1/status')['problems']}"
    )


run(case)
