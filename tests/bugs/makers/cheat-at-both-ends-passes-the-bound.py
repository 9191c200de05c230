"""A neighbour with a bound of 20 swaps through a maker and its next hop, to itself, and fulfils at the worst moments.

The maker and the next hop crash, pause and lose their mirrors, and the price moves. After each crash the neighbour denies
its swaps, or sends them again for more. With --hub-down no hub answers meanwhile. SEEDS, such as 1-20, runs more orders.
"""

import os
import random
import signal
import subprocess
import sys
import time
from decimal import Decimal

from frame import run
from neighbour import FUND, USD, Bundle, Member, fulfill_frame, hold, lane, limits, on_prepare, units
from operators import Network, Node, link, need, network, within
from rawlink import Peer, blob, listed, raw
from swapper import EUR, maker_with

BOUND, TURNS, LIFE_S = 20, 30, 2.5


class Cheat:
    def __init__(self, net: Network, seed: int) -> None:
        self.maker, self.feed = maker_with(net, "10000", "100000", "1000", ("10000", "10000"))
        self.hub, self.draw, self.held = net.hubs[0], random.Random(seed), list[Bundle]()
        self.far = net.node("far", self.hub, "10000 EUR")
        link(self.maker, self.far, f"1000 {EUR}")
        self.member = Member(self.hub, money="500")
        self.maker.put("/v1/peers/odd", {"key": self.member.key, "lanes": limits(BOUND // 2)})
        self.far.put("/v1/peers/odd", {"key": self.member.key, "lanes": {EUR: limits(1000, 500)[USD]}})
        self.member.order(FUND, self.maker, 500)
        self.connect(self.maker)
        self.connect(self.far)
        need("credit", lambda: lane(self.maker, "odd")["receivable"] and lane(self.far, "odd")["sendable"])

    def connect(self, node: Node) -> None:
        if node is self.maker:
            self.into = self.member.link(node)
        else:
            self.back = Peer(node, self.member.secret)
            self.back.send(b"\x09" + listed([blob(EUR) + blob(raw(self.hub.key))]))
            on_prepare(self.back, self.held.append)
        need("the link", lambda: self.maker.peers()["far"]["up"])

    def swap(self, id: bytes, amount: str, flags: bytes = b"\0\0") -> bytes:
        route, preimage = [(self.far.key, EUR), (self.member.key, EUR)], id * 4
        return self.into.prepare(USD, route, "g.self", [(units(amount), preimage, preimage)], LIFE_S, id, flags)

    def fulfil(self) -> None:
        """With 300 bytes of data no notice goes ahead of the Fulfill."""
        while self.held:
            it = self.held.pop()
            self.back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], bytes(self.draw.choice([0, 300])))]))

    def fulfil_in_pause(self, processes: list[subprocess.Popen[bytes]]) -> None:
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        self.fulfil()
        time.sleep(self.draw.choice([0.3, LIFE_S]))
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def fulfil_in_crash(self, node: Node, ids: list[bytes]) -> None:
        node.process.send_signal(signal.SIGSTOP)
        self.fulfil()
        node.restart()
        self.connect(node)
        again = [[self.swap(id, "4", flags) for id in ids] for flags in (b"\0\0", b"\1\0")]
        self.into.send(*self.draw.choice([[self.into.open(ids, None)], [self.into.open([])], *again]))

    def turn(self) -> None:
        if not self.into.is_up:  # A second `Open` on one connection closes it.
            self.connect(self.maker)
        self.feed.prices = f'{{"EUR": "1.00{self.draw.randrange(10)}"}}'
        ids = [os.urandom(8) for _ in range(self.draw.randint(1, 4))]
        self.into.send(*(self.swap(id, self.draw.choice(["0.3", "1", "2", "6"])) for id in ids))
        within(0.4, lambda: len(self.held) >= len(ids))
        node = self.draw.choice([self.maker, self.maker, self.far])
        if self.draw.random() < 0.6:
            self.fulfil_in_crash(node, ids)
        else:
            self.fulfil_in_pause(self.draw.choice([[node.process], node.mirrors]))
        time.sleep(1)
        self.fulfil()

    def cost(self) -> tuple[Decimal, Decimal]:
        """What the maker has lost at its next hop, at the euro's lowest price, and what the neighbour can capture."""
        its_hold = hold(self.hub, self.maker, self.member)
        lost = lane(self.far, "maker")["earned"] - lane(self.maker, "far")["owed"]
        return lost, its_hold["funded"] - its_hold["released"]


def play(seed: int) -> tuple[Decimal, Decimal]:
    with network() as net:
        cheat = Cheat(net, seed)
        if "--hub-down" in sys.argv:
            cheat.hub.stop()
        for _ in range(TURNS):
            cheat.turn()
        if "--hub-down" in sys.argv:
            cheat.hub.start()
        time.sleep(LIFE_S)
        return cheat.cost()


def case(_net: Network, _control: bool) -> tuple[bool, str]:
    first, last = map(int, os.environ.get("SEEDS", "1-1").split("-"))
    costs = [play(seed) for seed in range(first, last + 1)]
    need("a swap to be lost", lambda: any(lost for lost, _ in costs), 0)
    seen = "; ".join(f"{lost:.2f} lost and {prepaid} prepaid" for lost, prepaid in costs)
    return max(map(sum, costs)) <= BOUND, f"expected a cost of at most {BOUND}; saw {seen}"


run(case)
