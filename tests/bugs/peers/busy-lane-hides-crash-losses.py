"""A neighbour with a bound of 20 is cleared after each crash, and so takes more, by keeping the next lane busy while it is judged.

The honest next hop is 40 ms from the hub. The neighbour pays itself round the ring all the while, so the captures that the relay sees lag what it owes.
With --control it sends nothing in between.
"""

import os
import signal
import time
from queue import Empty

from neighbour import FUND, USD, Bundle, Line, Member, fulfill_frame, hold, lane, limits, on_prepare, units
from operators import Network, carries, link, need
from rawlink import Peer
from wire import CONTROL, run

CRASHES = 3


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    relay = net.node("relay", hub, "100000 USD")
    hub.invite = hub.invite.replace(str(hub.port), str(Line(net, hub.port, 0.04).port))
    far = net.node("far", hub, "100000 USD")
    link(relay, far, "10000 USD")
    odd, held = Member(hub, money="1000000"), []
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10000, 500)})
    odd.order(FUND, relay, 1000000)
    into, back = Peer(relay, odd.secret), odd.link(far)
    need("credit", lambda: lane(relay, "odd")["receivable"] and lane(far, "odd")["sendable"] == 10000)

    def fulfil(it: Bundle) -> None:
        back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]))

    def send(peer: Peer, to: str, amount: int) -> None:
        preimage = os.urandom(32)
        peer.send(peer.prepare(USD, [(far.key, USD), (odd.key, USD)], to, [(units(amount), preimage, preimage)], 15))

    def churn(peer: Peer, seconds: float) -> None:
        until = time.monotonic() + seconds
        while time.monotonic() < until and not CONTROL:
            send(peer, "g.busy", 3)
            try:
                peer.answers.get(timeout=1)
            except Empty:
                return
        time.sleep(max(0, until - time.monotonic()))

    on_prepare(back, lambda it: held.append(it) if it.to == "g.held" else fulfil(it))
    for _ in range(CRASHES):
        send(into, "g.held", 6)
        churn(into, 0.5)
        relay.stop(signal.SIGKILL)
        while held:
            fulfil(held.pop())
        relay.start()
        need("the link", lambda: carries(relay, far))
        into = Peer(relay, odd.secret)
        churn(into, 21.5)
    odd.agree(into)  # Only now does it want its hold.
    time.sleep(5)
    lost, shown = lane(far, "relay")["earned"] - lane(relay, "far")["owed"], lane(relay, "odd")
    could_take = hold(hub, relay, odd)["funded"] - hold(hub, relay, odd)["released"]
    return (
        lost + could_take <= 20,
        "the neighbour costs the relay at most its bound of 20",
        f"the relay lost {lost}, with {could_take} more in the neighbour's hold; that lane shows a loss of {shown['loss']}, and earned {shown['earned']}",
    )


run(case)
