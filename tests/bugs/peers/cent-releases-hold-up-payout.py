"""A neighbour holds up a funded payout for as long as it likes, by releasing one cent each time that it is asked for credit back.

The node has 2,000 of its customer's money, prepaid in equal parts to the neighbour and to an idle honest peer. The customer pays out 600.
Any release counts as an answer, so the neighbour is never counted out, and the honest peer is never asked for the neighbour's share.
With --control the neighbour releases nothing at all.
"""

import threading
import time
from decimal import Decimal

from neighbour import RELEASE, Member, hold, lane, limits
from operators import link, need, within
from wire import CONTROL, run


def case(net):
    hub = net.hub("york", "USD:2")
    node, honest = net.node("node", hub, "2000 USD"), net.node("honest", hub, "3000 USD")
    link(node, honest, "1000 USD")
    odd = Member(hub, money="1")
    node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
    peer = odd.link(node)
    need("the neighbour's hold", lambda: lane(node, "odd")["sendable"] == 1000)

    def release():
        total = Decimal()
        while True:
            if peer.others.get()[0] == 6 and not CONTROL:
                odd.order(RELEASE, node, total := total + Decimal("0.01"))

    threading.Thread(target=release, daemon=True).start()
    time.sleep(17)  # Nodes release nothing in their first 15 s.
    order, began = {"key": "rent", "amount": "600", "to": honest.key, "memo": "main"}, time.monotonic()

    def payout():
        return node.api("POST", "/v1/accounts/main/payouts", order)[1]

    paid = within(60, lambda: payout()["state"] == "paid")
    last, books = payout(), node.get("/v1/books")[0]
    return (
        paid,
        "the payout of 600 is paid within a minute, out of the honest peer's 1000",
        (
            f"after {time.monotonic() - began:.1f} s it is {last['state']} (waits_for {last.get('waits_for')}); the honest peer has released "
            f"{hold(hub, node, honest)['released']} and the neighbour {hold(hub, node, odd)['released']}; {books['stranded']} is shown as stranded, "
            f"and status says {node.get('/v1/status')['problems']}"
        ),
    )


run(case)
