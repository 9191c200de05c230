"""After a crash of its node, a customer is not charged for payments that it took at the next node meanwhile.

It pays its own ILP account there, as an outside receiver, and fulfils once its node is down. The next node is paused for the first
10 s after the start, so the payments' repeats are dropped, after 8 s. The node then asks the receiver, which says zero.
With --control that pause is 1 s. With --crowd there is no pause: the customer fills its own share of the lane with ILP packets that
it later rejects, so the repeats get T04. That is a race, which it mostly wins.
"""

import signal
import sys
import threading
import time

from firm import must
from neighbour import lane
from operators import Network, need
from wire import CONTROL, Btp, Client, Receiver, plain, reject, run

COUNT, EACH, CROWD = 4, 100, "--crowd" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    node, other = net.line(2)
    need("the route", lambda: node.pay(other.address, "1").complete)
    here = Client(node, "odd", balance=str(2 * COUNT * EACH))
    held, is_down = [], threading.Event()

    def answer(prepare):
        if prepare.to.endswith(".filler"):
            time.sleep(10)
        if prepare.amount and is_down.is_set():
            return reject("F07")
        if prepare.amount:
            held.append(prepare)
            is_down.wait(14)
        return Receiver().answer(prepare)  # A new one each time, so the total that it is asked for is zero.

    def fill():
        until = time.monotonic() + 3
        while time.monotonic() < until:
            try:
                btp = Btp(here)
                while time.monotonic() < until:
                    btp.ask(time.monotonic_ns() // 1000 % 2**32, plain(f"{there.address}.filler", EACH))
                    time.sleep(0.0005)
            except OSError:
                time.sleep(0.001)

    there = Client(other, "odd", answer)
    order = lambda n: (
        {"key": f"k{n}", "amount": str(EACH), "mode": "auto", "timeout_s": 30}
        | Receiver().details(f"{there.address}.{n}")
    )
    place = lambda n, wait_s: must(node, "POST", f"/v1/accounts/odd/payments?wait_s={wait_s}", order(n), here.token)
    for n in range(COUNT):
        place(n, 0)
    need("the packets", lambda: len(held) == COUNT)
    node.stop()
    is_down.set()
    need("the other node to pay them", lambda: there.balance() == COUNT * EACH)
    if not CROWD:
        other.process.send_signal(signal.SIGSTOP)
    elif not CONTROL:
        threading.Thread(target=fill, daemon=True).start()
    node.start()
    if not CROWD:
        time.sleep(1 if CONTROL else 10)
        other.process.send_signal(signal.SIGCONT)
    states = [place(n, 40)["state"] for n in range(COUNT)]
    time.sleep(3)
    return (
        here.balance() + there.balance() <= 2 * COUNT * EACH,
        f"a customer that paid in {2 * COUNT * EACH} has no more than that",
        (
            f"it has {here.balance()} here ({node.balance('odd', field='reserved')} reserved) and {there.balance()} there; "
            f"its payments are {states}; the honest lane shows a loss of {lane(node, other.name)['loss']}"
        ),
    )


run(case)
