"""With no fault, a customer stalls its own node with 56,000 packets that expire together, and keeps the payments that it takes meanwhile.

With --control it sends no such packets.
"""

import os
import threading
import time

from firm import must
from neighbour import lane
from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, Receiver, reject, run


def case(net: Network) -> tuple[bool, str, str]:
    node, other = net.line(2)
    need("the route", lambda: node.pay(other.address, "1").complete)
    here = [Client(node, f"odd{n}", balance="0.01" if n else "400.01") for n in range(4)]
    lines, held, is_stalled = [Btp(it) for it in here], [], threading.Event()

    def drain(line: Btp) -> None:
        while line.read(30)[0]:
            pass

    def answer(prepare):
        if prepare.amount and is_stalled.is_set():
            return reject("F07")
        if prepare.amount:
            held.append(prepare)
            is_stalled.wait(15)
        return Receiver().answer(prepare)  # A new one each time, so the total that it is asked for is zero.

    def place(n: int, wait_s: int) -> str:
        order = {"key": f"k{n}", "amount": "100", "mode": "auto", "timeout_s": 10}
        order |= Receiver().details(f"{there.address}.{n}")
        return must(node, "POST", f"/v1/accounts/odd0/payments?wait_s={wait_s}", order, here[0].token)["state"]

    there = Client(other, "odd", answer)
    for line in lines:
        threading.Thread(target=drain, args=(line,), daemon=True).start()
    for n in range(4):
        place(n, 0)
    need("the packets", lambda: len(held) == 4)
    due = min(prepare.expiry for prepare in held) - 0.15
    for number in range(0 if CONTROL else 14_000):
        for client, line in zip(here, lines):
            line.ask(number, Prepare(1, due + 1, os.urandom(32), f"{client.address}.".ljust(500, "x")))
        time.sleep(0.02 * (number % 200 == 0))
    need("time to spare", lambda: time.time() < due, 0)
    time.sleep(due + 0.05 - time.time())
    is_stalled.set()
    states = [place(n, 30) for n in range(4)]
    time.sleep(4)
    return (
        here[0].balance() + there.balance() < 401,
        "a customer that paid in 400.01 has no more than that",
        (
            f"it has {here[0].balance()} here and {there.balance()} there; its payments are {states}; "
            f"the honest lane shows a loss of {lane(node, other.name)['loss']}"
        ),
    )


run(case)
