"""A neighbour of two nodes makes them close the link between them, again and again, and keeps the money whose Fulfills are then late.

It sends itself worthless packets round the ring neighbour, relay, far, neighbour, and rejects each with 256 bytes. The Rejects are three times
the size of the Prepares, so they pile up at `far` (the line has 125 ms each way and 8 Mbit/s), which closes the connection at 8 MiB. Meanwhile it pays
itself round the same ring, and always fulfils in time. No process is stopped or paused. With --control the Rejects are short.
"""

import os
import threading
import time
from queue import Empty

from neighbour import CAPTURE, FUND, USD, Bundle, Member, fulfill_frame, hold, lane, limits, link_over_line, units
from operators import need
from rawlink import Reader, blob
from wire import CONTROL, run

REJECT = b"\1F99\0\0" + blob(bytes(0 if CONTROL else 256))


def case(net):
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "10000 USD")
    link_over_line(net, relay, far, limits(1000, 500), 0.125, 1_000_000)
    odd = Member(hub, money="2000")
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1, 5)})
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(100)})
    odd.order(FUND, relay, 2000)
    into, back = odd.link(relay), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] and lane(far, "odd")["sendable"])
    route = [(far.key, USD), (odd.key, USD)]

    def answer():
        while True:
            frames, rejects = [back.others.get()], []
            try:
                while len(frames) < 500:
                    frames.append(back.others.get_nowait())
            except Empty:
                pass
            for frame in frames:
                if frame[0] == 2 and b"g.self" not in frame:
                    rejects.append(b"\4" + frame[1:9] + REJECT)
                elif frame[0] == 2:
                    bundle, rest = Bundle.read(frame), Reader(frame[9:])
                    left = (rest.varint() - back.own_clock()) / 1e6
                    fulfill = fulfill_frame(bundle.id, bundle.value, [(bundle.parts[0][2], b"")])
                    threading.Timer(left - 0.05, back.send, [fulfill]).start()
            back.send(*rejects)

    threading.Thread(target=answer, daemon=True).start()
    until = time.monotonic() + 90
    while time.monotonic() < until:
        preimage, free = os.urandom(32), into.prepare(USD, route, "g", [(0, b"", b"")], 1.9)[9:]
        into.send(into.prepare(USD, route, "g.self", [(units("0.3"), preimage, preimage)], 1.9))
        for _ in range(4):
            into.send(*(b"\2" + os.urandom(8) + free for _ in range(200)))
            time.sleep(0.025)
        into.answers.queue.clear()
    time.sleep(10)
    odd.order(CAPTURE, far, f"{int(lane(far, 'odd')['owed'] * 100) / 100:.2f}")
    paid, got, bound = hold(hub, odd, relay)["captured"], hold(hub, far, odd)["captured"], lane(relay, "odd")["bound"]
    cuts = far.log.read_text().count("closed by this end")
    return (
        hold(hub, relay, far)["captured"] - paid <= bound,
        f"the neighbour costs the relay at most its bound of {bound}",
        (
            f"at the hub it paid {paid} and took {got}; the relay shows a loss of {lane(relay, 'odd')['loss']} on its lane and "
            f"{lane(relay, 'far')['loss']} on the honest one; far closed the link {cuts} times"
        ),
    )


run(case)
