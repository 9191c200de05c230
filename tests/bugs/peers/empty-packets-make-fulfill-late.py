"""With no fault, an ILP client still takes its own packets at the next node without being charged: it stalls that node with
packets of NOTHING that expire together. Those are not listed, so they are all ended in one round.

It fulfils its real packets in the last milliseconds before. With --control the empty packets expire a second later.
ACCOUNTS says how many accounts it has at the next node.
"""

import os
import threading
import time

from neighbour import lane
from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, outcome, plain, run

COUNT, EACH, ACCOUNTS, DUST = 40, 10, int(os.environ.get("ACCOUNTS", "16")), 14_000


def framed(line: Btp, prepare: Prepare) -> bytes:
    """The bytes of one request, whose number is at 9..13."""
    real, sent = line.socket, []
    line.socket = type("Tape", (), {"sendall": staticmethod(sent.append)})
    line.ask(0, prepare)
    line.socket = real
    return sent[0]


def case(net: Network) -> tuple[bool, str, str]:
    node, other = net.line(2)
    need("the route", lambda: node.pay(other.address, "1").complete)
    here, taker = Client(node, "odd", balance=str(COUNT * EACH)), Client(other, "odd")
    there = [Client(other, f"odd{n}") for n in range(ACCOUNTS)]
    outward, inward, lines = Btp(here), Btp(taker), [Btp(it) for it in there]
    due = time.time() + 12  # A node takes 1 s off its own client's expiry, and each further node 0.5 s.
    frames = [
        framed(line, Prepare(0, due + 1 + CONTROL, os.urandom(32), f"{it.address}.".ljust(500, "x")))
        for it, line in zip(there, lines)
    ]

    def drain(line: Btp) -> None:
        line.socket.settimeout(30)
        try:
            while line.socket.recv(1 << 20):
                pass
        except OSError:
            pass

    for line in lines:
        threading.Thread(target=drain, args=(line,), daemon=True).start()
    for first in range(1, DUST, 100):
        for frame, line in zip(frames, lines):
            line.socket.sendall(b"".join(frame[:9] + n.to_bytes(4) + frame[13:] for n in range(first, first + 100)))
        time.sleep(0.045)
    for number in range(COUNT):
        outward.ask(number, plain(taker.address, EACH, due + 1.52 - time.time()))
    real = [inward.read(2) for _ in range(COUNT)]
    need("the real packets in time", lambda: all(it[0] == 6 for it in real) and time.time() < due - 0.1, 0)
    for index, (_, number, packet) in enumerate(real):
        while time.time() < due - 0.008 + index * 0.00025:
            pass
        inward.respond(number, fulfill(Prepare.decode(packet).data))
    began = time.time()
    other.get("/v1/status")
    stood = time.time() - began
    told = [outcome(outward.read(10)[2])[:3] for _ in range(COUNT)]
    time.sleep(8)
    return (
        here.balance() + taker.balance() <= COUNT * EACH,
        f"a client that paid in {COUNT * EACH} has no more than that",
        (
            f"the node stood for {stood:.2f} s; {told.count('Ful')} Fulfills, {told.count('R00')} R00; it has {here.balance()} "
            f"here and {taker.balance()} there; the honest lane shows a loss of {lane(node, other.name)['loss']}"
        ),
    )


run(case)
