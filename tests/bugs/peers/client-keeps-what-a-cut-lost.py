"""An ILP client is not charged for a packet that it fulfils at another node while the line between them is cut.

The cut outlasts the packet, so the client gets R00. The amount must stay reserved, and shown as lost, until the operator charges it.
With --strict no operator acts. With --control the cut lasts half a second.
"""

import sys
import time

from firm import must
from journal_rig import Proxy
from neighbour import limits
from operators import HOST, Network, carries, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, outcome, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    hub, lines = net.hub("york", "USD:2"), []
    node, other = (net.node(name, hub, "1000 USD") for name in "ab")
    for one, peer in ((node, other), (other, node)):
        lines.append(Proxy(net, peer.port))
        one.put(
            f"/v1/peers/{peer.name}", {"key": peer.key, "address": f"{HOST}:{lines[-1].port}", "lanes": limits(500)}
        )
    need("the route", lambda: carries(node, other) and node.pay(other.address, "1").complete)
    here, there = Client(node, "odd", balance="100"), Client(other, "odd")
    inward, outward = Btp(there), Btp(here)
    outward.ask(1, plain(there.address, "100", 6))
    _, number, packet = inward.read(5)
    for line in lines:
        line.is_cut = True
    inward.respond(number, fulfill(Prepare.decode(packet).data))
    time.sleep(0.5 if CONTROL else 7)
    for line in lines:
        line.is_cut = False
    time.sleep(5)
    told, lost = outcome(outward.read(1)[2]), node.balance("odd", field="lost")
    again = here.send(plain(there.address, "1"))
    if "--strict" in sys.argv:
        total = here.balance() + there.balance()
        return (
            total <= 100,
            "a client that paid in 100 to have no more",
            f"{told}; it has {total}, of which {lost} is reserved",
        )
    if lost:
        must(
            node,
            "POST",
            "/v1/accounts/odd/lost",
            {"key": "k", "method": "USD@york", "amount": str(lost), "charge": True},
        )
    total = here.balance() + there.balance()
    is_reserved = told.startswith("R00") and "reserved" in told and not CONTROL
    is_told = (told, lost) == ("Fulfill", 0) or is_reserved
    return (
        is_told and again.startswith("T04") and total == 100,
        "a client that paid in 100 to be told, to spend it once, and to have 100 when the operator has charged it",
        f"{told}; {lost} shown as lost; another packet got {again}; it has {total}",
    )


run(case)
