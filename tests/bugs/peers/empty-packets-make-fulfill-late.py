"""With no fault, an ILP client still takes its own packets at the next node without being charged: it stalls that node with
packets of NOTHING that expire together. Those are not listed, so they are all ended in one round.

It fulfils its real packets in the last milliseconds before. With --control the empty packets expire a second later.
ACCOUNTS says how many accounts it has at the next node.
"""

import os
import threading
import time

from operators import Network, need
from stalls import Taker
from wire import CONTROL, Btp, Client, Prepare, run

ACCOUNTS, DUST = int(os.environ.get("ACCOUNTS", "16")), 14_000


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
    taker = Taker(node, other)
    there = [Client(other, f"odd{n}") for n in range(ACCOUNTS)]
    lines = [Btp(it) for it in there]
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
    return taker.race(due, spare=1.52, early=0.008, gap=0.00025)


run(case)
