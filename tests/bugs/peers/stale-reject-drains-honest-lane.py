"""A neighbour with a bound of 20 takes hundreds from a relay, and pays nothing, by using one bundle id twice.

It sends a worthless bundle that expires at the relay before the next hop's Reject is back, and then a payment under the
same id. The relay takes the old Reject for the new bundle's answer and charges nobody. The honest next hop fulfils the
payment, credits its customer, and captures the money from the relay's hold. No process is stopped, paused or cut off.

The relay's line to the next hop has 20 ms each way and 8 Mbit/s, and the neighbour queues 0.8 MB of free packets on it.
With --stranger it is not even the relay's peer, but sends through another honest node.
With --restart the line has no limit and nothing is queued: the relay has just been stopped cleanly and started.
With --control each payment has an id of its own.
"""

import os
import sys
import time

from neighbour import FUND, USD, Member, hold, lane, limits, link_over_line, payment, secret_with
from operators import carries, need
from wire import CONTROL, run

RESTART, STRANGER = "--restart" in sys.argv, "--stranger" in sys.argv


def case(net):
    hub = net.hub("york", "USD:2")
    relay, far = net.node("relay", hub, "10000 USD"), net.node("far", hub, "1 USD")
    hub.must("ledger", "deposit", far.invite, "1000", "USD")
    link_over_line(net, relay, far, limits(1000, 500), 0.02, None if RESTART else 1_000_000)
    odd, near, route = Member(hub, money="10"), relay, [(far.key, USD)]
    if STRANGER:
        near, route = net.node("near", hub, "100 USD"), [(relay.key, USD), *route]
        link_over_line(net, near, relay, limits(10), 0.001)
    near.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    odd.order(FUND, near, 10)
    need("the neighbour's credit", lambda: lane(near, "odd")["receivable"] == 10)
    if RESTART:
        relay.stop(15)
        relay.start()
        need("the link", lambda: carries(relay, far))
    peer, until = odd.link(near), time.monotonic() + (13 if RESTART else 20)
    agreed = secret_with(peer, far)
    while time.monotonic() < until:
        id, (to, parts) = os.urandom(8), payment(peer, agreed, far.address, 8)
        if RESTART:
            frames = [peer.prepare(USD, route, to, [(0, b"", b"")], 0.51, id, b"\1\0")]
        else:
            frames = [peer.prepare(USD, route, to, [(0, bytes(32_000), b"")]) for _ in range(24)]
            frames.append(peer.prepare(USD, route, to, [(0, b"", b"")], 1.06 + STRANGER * 0.51, id))
        for frame in frames:
            peer.send(frame)
            time.sleep(0.001)
        left = len(frames)
        while (left := left - 1) >= 0 and peer.answers.get(timeout=20)[1:9] != id:
            pass
        peer.send(peer.prepare(USD, route, to, parts, 8, None if CONTROL else id))
        for _ in range(max(left, 0) + 1):
            peer.answers.get(timeout=20)
        time.sleep(0.01)
    time.sleep(4)
    taken, paid, got = hold(hub, relay, far)["captured"], hold(hub, odd, near)["captured"], far.balance() - 1
    losses = lane(near, "odd")["loss"], lane(relay, "far")["loss"]
    after = relay.pay(far.address, "50")
    return (
        taken - paid <= lane(near, "odd")["bound"],
        f"the neighbour costs the relay at most its bound of {lane(near, 'odd')['bound']}",
        (
            f"at the hub it paid {paid} and the relay paid out {taken}; the account that it named got {got}; the loss shown is "
            f"{losses[0]} on its lane and {losses[1]} on the honest one; a payment of 50 on that lane: {after}"
        ),
    )


run(case)
