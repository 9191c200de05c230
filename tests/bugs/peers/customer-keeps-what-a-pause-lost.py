"""A customer is not charged for payments that it takes at another node while its own is paused for 20 s.

It pays its own ILP account at the next node, as an outside receiver, and fulfils during the pause. When its node then asks the
receiver for its total, it says zero. Both nodes are unchanged. With --control the pause is half a second.
"""

import signal
import threading
import time

from firm import must, open_account
from neighbour import lane
from operators import Network, need
from wire import CONTROL, Client, Receiver, reject, run

COUNT, EACH = 4, 100


def case(net: Network) -> tuple[bool, str, str]:
    node, other = net.line(2)
    need("the route", lambda: node.pay(other.address, "1").complete)
    _, token = open_account(node, "odd", str(COUNT * EACH))
    held, is_paused = [], threading.Event()

    def answer(prepare):
        if prepare.amount and is_paused.is_set():
            return reject("F07")
        if prepare.amount:
            held.append(prepare)
            is_paused.wait(10)
        return Receiver().answer(prepare)  # A new one each time, so the total that it is asked for is zero.

    there = Client(other, "odd", answer)
    order = lambda n: (
        {"key": f"k{n}", "amount": str(EACH), "mode": "auto", "timeout_s": 10}
        | Receiver().details(f"{there.address}.{n}")
    )
    place = lambda n, wait_s: must(node, "POST", f"/v1/accounts/odd/payments?wait_s={wait_s}", order(n), token)
    for n in range(COUNT):
        place(n, 0)
    need("the packets", lambda: len(held) == COUNT)
    node.process.send_signal(signal.SIGSTOP)
    is_paused.set()
    time.sleep(0.5 if CONTROL else 20)
    node.process.send_signal(signal.SIGCONT)
    states = [place(n, 30)["state"] for n in range(COUNT)]
    time.sleep(4)
    here, kept = node.balance("odd"), node.balance("odd", field="reserved")
    return (
        here + there.balance() <= COUNT * EACH,
        f"a customer that paid in {COUNT * EACH} has no more than that",
        (
            f"it has {here} here ({kept} reserved) and {there.balance()} there; its payments are {states}; "
            f"the honest lane shows a loss of {lane(node, other.name)['loss']}"
        ),
    )


run(case)
