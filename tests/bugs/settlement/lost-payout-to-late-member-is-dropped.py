"""A hub loses a payout to a member that joined after its snapshot. The payout stays `paid`, and nobody ever gets it.

The payee is down when it is paid. After `accept_loss` the payer's node sends it again at once, before the hub's operator can
have repeated the deposit that opens the payee's account. The hub refuses it, and the node gives it up for good.
With --control the payee joined before the snapshot.
"""

import time

from frame import run
from operators import Network, Node, need, within
from restores import has_hub, is_paid, payout, restore, save, start_accepting_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    if not control:
        save(hub, "old")
        hub.start()
    b = Node(net, "b", "init", "b", "--hub", hub.invite, "--asset", "USD")
    b.start()
    first = ("ledger", "deposit", b.invite, "5", "USD", "--customer", "main", "--key", "first")
    hub.must(*first)
    b.stop()
    if control:
        save(hub, "old")
        hub.start()
    need("the payout", lambda: is_paid(a, b, "x", 20))
    restore(hub, "old")
    start_accepting_loss(hub)
    time.sleep(1)
    need("the payer to use the hub again", lambda: has_hub(a), 30)
    time.sleep(2)
    b.start()
    hub.must(*first)
    held = within(15, lambda: b.balance() == 15)
    state, equity = payout(a, b, "x")["state"], a.get("/v1/books")[0]["equity"]
    return (
        held,
        f"expected 990 and 15; the payout is {state}, balances {a.balance()} and {b.balance()}, payer's equity {equity}",
    )


run(case)
