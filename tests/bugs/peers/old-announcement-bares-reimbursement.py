"""A relay keeps every reimbursement, though both ends run the new release, by passing on only the last node's old announcement.

a - b - c were made by 4724764 (TALLOW_OLD_BIN), and a and c are upgraded. The relay is the payer's only peer. The old announcement does not
say that c keeps records, so the payer sends the preimage in the clear, and the relay fulfils with it. With --control it passes on the new one.
"""

import hashlib
import os
import time
from pathlib import Path

from gossip import Table, table_of
from neighbour import FUND, Bundle, fulfill_frame, lane, on_prepare, take_over
from operators import Network, SetupError, need
from rawlink import raw
from wire import CONTROL, Client, Receiver, pay, route, run, told, unpaid


def case(net: Network) -> tuple[bool, str, str]:
    if "TALLOW_OLD_BIN" not in os.environ:
        raise SetupError("TALLOW_OLD_BIN is not set")
    new, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"])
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
    paid = [pay(payer, {"key": f"k{n}", "amount": "10"} | receiver.details(f"g.bank.bruno{n}"), 30) for n in range(20)]
    return (
        connector.balance() == receiver.received() == 200,
        f"the connector is paid the {receiver.received()} that it delivered",
        (
            f"the last of 20 payments: {told(paid[-1])}; the connector has {connector.balance()}, with {len(unpaid(last))} packets listed; "
            f"the relay was paid {lane(payer, relay.name)['owed']} and paid {lane(last, relay.name)['earned']}"
        ),
    )


run(case)
