"""A neighbour with a bound of 20 at a relay, whose packets come back to it through the relay's next hop."""

import os
import signal
import time
from collections.abc import Callable

from neighbour import FUND, USD, Member, fulfill_frame, hold, lane, limits, on_prepare, units
from operators import HOST, Network, Node, carries, link, need, within


def link_in_dollars(relay: Node, far: Node) -> None:
    link(relay, far, "1000 USD")


def link_with_cap(cap: int, relay: Node, far: Node) -> None:
    """A bundle of over half of it is listed."""
    for node, peer in ((relay, far), (far, relay)):
        lanes = limits(1000, cap)
        node.put(f"/v1/peers/{peer.name}", {"key": peer.key, "address": f"{HOST}:{peer.port}", "lanes": lanes})
    need("the link", lambda: carries(relay, far) and carries(far, relay))


class Ring:
    def __init__(
        self, net: Network, join: Callable[[Node, Node], None] = link_in_dollars, assets: tuple[str, ...] = ("USD",)
    ) -> None:
        self.hub = net.hub("york", *(f"{it}:2" for it in assets))
        relay, far = (net.node(name, self.hub, *(f"10000 {it}" for it in assets)) for name in ("relay", "far"))
        join(relay, far)
        odd = Member(self.hub, money="20")
        relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
        far.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1000, 500)})
        odd.order(FUND, relay, 20)
        self.relay, self.far, self.odd, self.into, self.back = relay, far, odd, odd.link(relay), odd.link(far)
        need("credit", lambda: lane(relay, "odd")["receivable"] == 20 and lane(far, "odd")["sendable"] == 1000)
        need("its own hold", lambda: lane(relay, "odd")["sendable"] == 10)

    def fulfil_while_far_stalls(self, times: int, stall: float, rest: float) -> None:
        """The neighbour fulfils its own bundle of 10 just as both of far's mirrors pause."""
        relay, far, odd, into, back, held = self.relay, self.far, self.odd, self.into, self.back, []
        on_prepare(back, held.append)
        time.sleep(15)  # No trial begins sooner after a start.

        for done in range(times):
            preimage, ring = os.urandom(32), [(far.key, USD), (odd.key, USD)]
            into.send(into.prepare(USD, ring, "g.self", [(units(10), preimage, preimage)], 2))
            if not within(1, lambda: held):
                break
            for mirror in far.mirrors:
                mirror.send_signal(signal.SIGSTOP)
            it = held.pop()
            # With this much data far sends no notice, so the relay hears nothing until far commits.
            back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], bytes(300))]))
            time.sleep(stall)
            for mirror in far.mirrors:
                mirror.send_signal(signal.SIGCONT)
            need("far's capture", lambda done=done: lane(relay, "far", USD)["loss"] > 10 * done + 9)
            time.sleep(rest)

    def verdict(self) -> tuple[bool, str, str]:
        lost = lane(self.far, "relay", USD)["earned"] - lane(self.relay, "far", USD)["owed"]
        its_hold = hold(self.hub, self.relay, self.odd)
        could_take = its_hold["funded"] - its_hold["released"]
        return (
            lost + could_take <= 20,
            "the neighbour costs the relay at most its bound of 20",
            f"the relay lost {lost}, with {could_take} more in the neighbour's hold",
        )
