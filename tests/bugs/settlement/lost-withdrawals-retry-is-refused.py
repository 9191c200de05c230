"""The operator transfers 300 of the node's own 500, and the node's books lose that. The retry under its key is refused
with exit 3, "no money moved", though the 300 was paid. With --control the node has 1000, and the retry says `paid`.
With --both the hub loses it too, so the retry must make it again from the sum that is listed.
"""

import sys
import time

from frame import run
from operators import Network, need
from restores import has_hub, listed, restore, save, start_accepting_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "100 USD"), net.node("b", hub, "100 USD")
    hub.must("ledger", "deposit", a.invite, "1000" if control else "500", "USD")
    time.sleep(2)
    for party in (a, hub):
        save(party, party.name)
        party.start()
    need("the hub", lambda: has_hub(a, b))
    order = ("withdraw", "300", "USD", "--to", b.key, "--memo", "main", "--key", "dividend")
    need("the transfer", lambda: a.run(*order).code == 0 and b.balance() == 400)
    time.sleep(1)
    restore(a, "a")
    start_accepting_loss(a)
    need("the books", lambda: a.get("/v1/books")[0]["reconciled"])
    if "--both" in sys.argv:
        restore(hub, hub.name)
        start_accepting_loss(hub)
        need("the lists", lambda: has_hub(a, b) and (listed(a), listed(b)) == (-300, 300))
        need("the books", lambda: a.get("/v1/books")[0]["reconciled"])
    retry = a.run(*order)
    need("empty lists", lambda: retry.code != 0 or listed(a) == listed(b) == 0)
    return retry.code == 0, f"expected `paid`, since b has {b.balance()}; saw exit {retry.code}: {retry.last_line}"


run(case)
