"""At each pause of a node, a neighbour with a bound of 20 has an honest ILP client take its cap for nothing. Nothing is charged to its lane.

The client refuses a packet with under 1 s left, and fulfils any other after 0.2 s. The neighbour keeps its cap in flight with 2 s of life. The node is
paused for 2 s. The operator then pays the listed packets, as the client has their preimages. With --control there is no pause.
"""

import os
import signal
import time
from decimal import Decimal

from neighbour import FUND, USD, Member, hold, lane, limits, units
from operators import Network, need
from wire import CONTROL, UNIT, Client, Prepare, fulfill, reject, run, unpaid

PAUSES = 8


def case(net: Network) -> tuple[bool, str, str]:
    hub, taken = net.hub("york", "USD:2"), []
    node = net.maker("node", hub, "1000 USD")

    def handle(prepare: Prepare) -> bytes:
        if prepare.expiry < time.time() + 1:
            return reject("R02")
        time.sleep(0.2)
        taken.append(Decimal(prepare.amount) / UNIT)
        return fulfill(prepare.data)

    shop, odd = Client(node, "shop", handle), Member(hub, money="100")
    node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    odd.order(FUND, node, 100)
    into = odd.link(node)
    need("credit", lambda: lane(node, "odd")["receivable"] == 100)
    for _ in range(PAUSES):
        for preimage in (os.urandom(32) for _ in range(5)):
            into.send(into.prepare(USD, [], shop.address, [(units(2), preimage, preimage)], 2))
        time.sleep(0.12)
        if not CONTROL:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        node.process.send_signal(signal.SIGCONT)
        time.sleep(1)
    time.sleep(8)
    short, listed = sum(taken) - shop.balance(), unpaid(node)
    for packet in listed:
        node.api("POST", f"/v1/unpaid-packets/{packet['id']}/pay")
    paid, shown = hold(hub, odd, node)["captured"], lane(node, "odd")
    return (
        sum(taken) - paid <= shown["bound"] == 20,
        "what the client takes and the neighbour does not pay stays within its bound of 20",
        (
            f"the client took {sum(taken)} and the neighbour paid {paid}. The client was {short} short, and has {shop.balance()} once the operator"
            f" has paid {len(listed)} listed packets. The neighbour's lane shows a loss of {shown['loss']}"
        ),
    )


run(case)
