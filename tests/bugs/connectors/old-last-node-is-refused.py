"""A payment must not leave the mesh at a node of 4724764, which could not pay its connector safely after a lost answer.

a - b - c were made by 4724764, and a and c are upgraded. The relay passes on only c's old announcement, as if
c were still old. It would fulfil a reimbursement in the clear, and once kept 200 of 200 so. With --control it passes on the new one.
"""

import hashlib
import time

from gossip import Table, table_of
from neighbour import FUND, Bundle, fulfill_frame, lane, on_prepare, take_over
from operators import Network, need
from programs import SECOND_RELEASE
from rawlink import raw
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    new, net.binary = net.binary, SECOND_RELEASE
    payer, relay, last = net.line(3, hold="100 USD")
    odd, down = take_over(net, relay, last)
    known = table_of(down)
    net.binary = new
    for node in (payer, last):
        node.restart()
    up, down = odd.link(payer), odd.link(last)
    if CONTROL:
        time.sleep(2)
        known += [it for it in table_of(down) if it[2:34] == raw(last.key)]
    Table(up).add(*known)
    odd.order(FUND, last, 1000)
    receiver = Receiver()
    connector = Client(last, "connector", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.bank", connector, payer)

    def carry(bundle: Bundle) -> None:
        if bundle.handover[0] == 2 and hashlib.sha256(preimage := bundle.handover[1:33]).digest() == bundle.parts[0][1]:
            return up.send(fulfill_frame(bundle.id, bundle.value, [(preimage, b"")]))
        down.send(bundle.onward(down))
        up.send(down.answers.get(timeout=10))

    on_prepare(up, carry)
    need("a route", lambda: payer.quote(last.address, "1"))
    time.sleep(1)
    payment = pay(payer, {"key": "k", "amount": "10"} | receiver.details("g.bank.bruno"), 30)
    moved = (connector.balance(), receiver.received(), lane(payer, relay.name)["owed"])
    is_refused = payment["state"] == "failed" and "4724764" in told(payment) and moved == (0, 0, 0)
    return (
        moved == (10, 10, 10) if CONTROL else is_refused,
        "a failure that names the release, and no money moved",
        f"{told(payment)}; the connector, the receiver and the relay got {moved}",
    )


run(case)
