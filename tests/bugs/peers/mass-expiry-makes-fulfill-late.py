"""With no fault at all, an ILP client takes its own packets at the next node, and is not charged for them.

It has an account at one node and three at the next. There it sends itself 42,000 packets of a billionth that expire together.
Listed in one round, they would hold that node's logic for seconds. It fulfils its real packets just before, so they would be
counted in time, and their Fulfills leave too late. With --control it rejects the small packets as they come.
"""

import os
import threading
import time

from neighbour import lane
from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, outcome, plain, reject, run

COUNT, EACH, ACCOUNTS, DUST, FIRST_WAVE = 4, 100, 3, 14_000, 400


def case(net: Network) -> tuple[bool, str, str]:
    node, other = net.line(2)
    need("the route", lambda: node.pay(other.address, "1").complete)
    here = Client(node, "odd", balance=str(COUNT * EACH))
    there = [Client(other, f"odd{n}", balance="0.01") for n in range(ACCOUNTS)]
    outward, lines, real = Btp(here), [Btp(it) for it in there], []
    locks = {line: threading.Lock() for line in lines}

    def listen(line: Btp) -> None:
        while (message := line.read(30))[0]:
            kind, number, packet = message
            if kind == 6 and len(packet) < 300:
                real.append((number, Prepare.decode(packet)))
            elif kind == 6 and CONTROL:
                with locks[line]:
                    line.respond(number, reject("F99"))

    for line in lines:
        threading.Thread(target=listen, args=(line,), daemon=True).start()
    due = time.time() + 13  # A node takes 1 s off its own client's expiry, and each further node 0.5 s.
    for number in range(DUST):
        for client, line in zip(there, lines):
            expiry = due + (1 if number < FIRST_WAVE else 1.04)
            with locks[line]:
                line.ask(number, Prepare(1, expiry, os.urandom(32), f"{client.address}.".ljust(500, "x")))
        time.sleep(0.02 * (number % 200 == 0))
    for number in range(COUNT):
        outward.ask(number, plain(there[0].address, EACH, due + 1.9 - time.time()))
    need("the real packets", lambda: len(real) == COUNT, due - time.time())
    time.sleep(due + 0.01 - time.time())
    for number, prepare in real:
        lines[0].respond(number, fulfill(prepare.data))
    told = [outcome(outward.read(10)[2])[:7] for _ in range(COUNT)]
    time.sleep(8)
    gained = there[0].balance() // 1
    return (
        here.balance() + gained <= COUNT * EACH,
        f"a client that paid in {COUNT * EACH} has no more than that",
        (
            f"it was told {told}, and has {here.balance()} here and {gained} there; "
            f"the honest lane shows a loss of {lane(node, other.name)['loss']}"
        ),
    )


run(case)
