"""A relay cancels a connector's reimbursement with one billionth, if the packet dates from before the last node's upgrade.

The last node (TALLOW_OLD_BIN) has no record of the packet, so once upgraded it takes one reimbursement of any amount. The relay
sends one of its own first. With --control it does not.
"""

import os
import time
from dataclasses import replace
from pathlib import Path

from neighbour import FUND, Bundle, on_prepare, take_over
from operators import Network, SetupError
from wire import CONTROL, Client, Receiver, pay, route, run, sha256, told

ONCE, OWED = 1, 2


def case(net: Network) -> tuple[bool, str, str]:
    if "TALLOW_OLD_BIN" not in os.environ:
        raise SetupError("TALLOW_OLD_BIN is not set")
    new, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"])
    payer, relay, last = net.line(3)
    net.binary = new
    payer.restart()
    receiver = Receiver()
    connector = Client(last, "acme", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.acme", connector, payer)
    odd, up, down = take_over(net, relay, payer, last)
    odd.order(FUND, last, 1000)

    def carry(bundle: Bundle) -> None:
        nonlocal down
        if bundle.handover[0] == OWED and not CONTROL:
            own = os.urandom(32)
            handover = bytes([OWED]) + own + bundle.handover[33:]
            down.send(replace(bundle, handover=handover, parts=[(1, sha256(own), b"")]).onward(down, os.urandom(8)))
            down.answers.get(timeout=10)
        down.send(bundle.onward(down))
        answer = down.answers.get(timeout=10)
        if bundle.handover[0] == ONCE and bundle.value:
            last.restart()
            down = odd.link(last)
            time.sleep(2)
        up.send(answer)

    on_prepare(up, carry)
    time.sleep(1)
    payment = pay(payer, {"key": "k", "amount": "50"} | receiver.details("g.acme.bruno"), 30)
    seen = f"{told(payment)}; the receiver got {receiver.received()}, and the connector {connector.balance()}"
    return 0 <= connector.balance() - 50 < 1, "the connector to be paid the 50 that it delivered", seen


run(case)
