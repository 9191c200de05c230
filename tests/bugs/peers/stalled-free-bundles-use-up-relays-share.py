"""A neighbour with a hold limit of 1 and no money in any hold crowds the honest route a, b, c, while it keeps at it.

It sends bundles of nothing round the ring neighbour, a, b, c, neighbour, and rejects each after 1.3 s. It gets seven eighths of the
count of the lane a-b, and those are all of a's own share of the lane b-c. With --control it rejects each at once, at the same rate.
Under a tenth of honest packets may be refused, and no payment may fail. With --count a has lowered the neighbour's `count`.
"""

import os
import sys
import threading
import time
from collections import deque

from neighbour import USD, Member, limits
from operators import need, within
from wire import CONTROL, Client, fulfill, plain, run

PARTS, HELD_S, SECONDS = 256, 1.3, 30
IS_CURBED = "--count" in sys.argv


def case(net) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    payer, shop = Client(a, "payer", balance="1000"), Client(c, "shop", lambda it: fulfill(it.data))
    need("a packet", lambda: payer.send(plain(shop.address, 1)) == "Fulfill")
    odd = Member(net.main_hub)
    for node in (a, c):
        node.put(
            "/v1/peers/odd", {"key": odd.key, "lanes": {USD: limits(1)[USD] | ({"count": 1024} if IS_CURBED else {})}}
        )
    into, back = odd.link(a), odd.link(c)
    ring, parts = [(b.key, USD), (c.key, USD), (odd.key, USD)], [(0, b"", b"")] * PARTS
    held, end = deque(), time.monotonic() + SECONDS + 5
    body = into.prepare(USD, ring, "g.self", parts, 10**6)[9:]

    def send():
        into.send(b"\2" + os.urandom(8) + body)

    def reject(id):
        back.send(b"\4" + id + b"\0F99\0\0\0")

    def take():
        while True:
            if (frame := back.others.get())[0] == 2:
                reject(frame[1:9]) if CONTROL else held.append((time.monotonic() + HELD_S, frame[1:9]))

    def let_go():
        while time.monotonic() < end:
            if held and held[0][0] <= time.monotonic():
                reject(held.popleft()[1])
            else:
                time.sleep(0.001)

    def refill():
        while time.monotonic() < end:
            code = into.answers.get()[10:13]
            time.sleep(HELD_S / 56 if CONTROL else 0 if code == b"F99" else 0.005)
            send()

    for work in (take, let_go, refill):
        threading.Thread(target=work, daemon=True).start()
    for _ in range(56):  # 56 * 256 is seven eighths of the default count of 16,384.
        send()
        time.sleep(0.003)
    time.sleep(2)
    before, packets, payments = [payer.balance(), a.balance()], [], []

    def pay():
        while time.monotonic() < end - 6:
            payments.append(a.pay(c.address, "1"))
            time.sleep(0.2)

    (paying := threading.Thread(target=pay)).start()
    while time.monotonic() < end - 3:
        packets.append(payer.send(plain(shop.address, 1)))
        time.sleep(0.05)
    paying.join()
    refused, failed = [it for it in packets if it != "Fulfill"], [it for it in payments if not it.complete]
    charged = [before[0] - payer.balance(), before[1] - a.balance()]
    is_free = charged == [len(packets) - len(refused), len(payments) - len(failed)]
    time.sleep(max(0, end - time.monotonic()))
    while held:
        reject(held.popleft()[1])
    is_over = within(5, lambda: payer.send(plain(shop.address, 1)) == "Fulfill")
    goes_on = len(refused) < len(packets) / 10 and not failed
    return (
        is_free and is_over and all(it[0] == "T" for it in refused) and goes_on,
        "under a tenth of honest packets refused, at no cost and only for a time, and no failed payment",
        (
            f"{len(refused)} of {len(packets)} packets were refused {set(refused)}; {len(failed)} of {len(payments)} payments failed"
            f" {[str(it) for it in failed[:1]]}, and the slowest took {max(it.seconds for it in payments):.1f} s"
            f"; {charged} was charged, and afterwards a packet {'passes' if is_over else 'is refused'}"
        ),
    )


run(case)
