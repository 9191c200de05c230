"""A lost deposit from before a node's upgrade is credited twice, if another of the same amount comes before its repeat.

The other is held for review, and is released as its memo says, since it is another. The repeat then goes straight to the balance.
With --control the repeat comes first, and is returned as its memo says.
"""

import time

from frame import run
from operators import Network, Node, need
from programs import SECOND_RELEASE
from restores import has_hub, restore, save, start_accepting_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub, new = net.hub("york", "USD:2"), net.binary
    net.binary = SECOND_RELEASE
    a = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
    a.start()
    net.binary = new
    hub.deposit(a, "1000 USD")
    save(hub, "old")
    hub.start()

    def deposit(key: str) -> None:
        hub.run("ledger", "deposit", a.invite, "100", "USD", "--customer", "main", "--key", key)

    deposit("lost")
    need("the deposit", lambda: a.balance() == 1100)
    a.stop()
    a.stop_mirrors()
    a.start()
    restore(hub, "old")
    start_accepting_loss(hub)
    time.sleep(2)
    need("the hub", lambda: has_hub(a))
    for key in ("lost", "another") if control else ("another", "lost"):
        deposit(key)
        for review in a.get("/v1/reviews")["reviews"]:
            a.must("review", "return" if key == "lost" else "release", review["id"], "--account", "main")
    time.sleep(2)
    return (
        a.balance() == 1200,
        f"expected 1200 from deposits of 1000, 100 and 100: {a.balance()}, at the hub {a.get('/v1/books')[0]['at_hub']}",
    )


run(case)
