"""A last node of the second release takes a reimbursement, and its answer is lost. It would pay a second one too.

The payer has upgraded (the others are TALLOW_OLD_BIN). The operator's charge sends the reimbursement. The payment must then
wait with the money listed, and a second charge must end it with nobody paid twice. With --control the answer arrives.
"""

import os
import time
from decimal import Decimal
from pathlib import Path

from neighbour import FUND, Bundle, on_prepare, take_over
from operators import Network, SetupError
from wire import CONTROL, Client, Receiver, pay, route, run, sha256, told

OWED = 2


def case(net: Network) -> tuple[bool, str, str]:
    if "TALLOW_OLD_BIN" not in os.environ:
        raise SetupError("TALLOW_OLD_BIN is not set")
    new, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"])
    payer, relay, last = net.line(3)
    net.binary = new
    payer.restart()
    receiver, offers = Receiver(), []
    connector = Client(last, "acme", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.acme", connector, payer)
    odd, up, down = take_over(net, relay, payer, last)
    odd.order(FUND, last, 1000)

    def carry(bundle: Bundle) -> None:
        down.send(bundle.onward(down))
        answer = down.answers.get(timeout=10)
        if bundle.handover[0] == OWED and sha256(bundle.handover[1:33]) == bundle.parts[0][1]:
            offers.append(bundle)
            answer = answer if CONTROL else b"\4" + bundle.id + b"\0R00\0\0\0"
        up.send(answer)

    on_prepare(up, carry)
    time.sleep(1)
    order = {"key": "k", "amount": "50"} | receiver.details("g.acme.bruno")
    pay(payer, order, 3)
    payer.run("payment", "k", "--abandon", "--charge")
    time.sleep(6)
    waiting = pay(payer, order, 0)
    ended = payer.run("payment", "k", "--abandon", "--charge")
    time.sleep(1)
    listed = Decimal(waiting["in_doubt"]) == (0 if CONTROL else 50)
    books = (len(offers), connector.balance(), receiver.received(), payer.balance(), payer.balance(field="reserved"))
    return (
        listed and books == (1, 50, 50, 9950, 0),
        "50 in doubt, and after the charge one offer, 50 at the connector and the receiver, and 9950 free at the payer",
        f"{told(waiting)}; the charge exits with {ended.code}; then {[str(it) for it in books]}",
    )


run(case)
