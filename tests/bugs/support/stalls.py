"""A client that fulfils its own packets at the next node just as it makes that node stand still."""

import time

from neighbour import lane
from operators import Node, need
from wire import Btp, Client, Prepare, fulfill, outcome, plain

COUNT, EACH = 40, 10


class Taker:
    def __init__(self, node: Node, other: Node) -> None:
        self.node, self.other = node, other
        self.here, self.there = Client(node, "odd", balance=str(COUNT * EACH)), Client(other, "odd")
        self.outward, self.inward = Btp(self.here), Btp(self.there)

    def race(self, due: float, spare: float, early: float, gap: float) -> tuple[bool, str, str]:
        """Its packets expire `spare` s after `due`. It answers them `gap` apart, from `early` before `due`."""
        for number in range(COUNT):
            self.outward.ask(number, plain(self.there.address, EACH, due + spare - time.time()))
        real = [self.inward.read(2) for _ in range(COUNT)]
        need("the real packets in time", lambda: all(it[0] == 6 for it in real) and time.time() < due - 0.1, 0)
        for index, (_, number, packet) in enumerate(real):
            while time.time() < due - early + index * gap:
                pass
            self.inward.respond(number, fulfill(Prepare.decode(packet).data))
        began = time.time()
        self.other.get("/v1/status")
        stood = time.time() - began
        told = [outcome(self.outward.read(10)[2])[:3] for _ in range(COUNT)]
        time.sleep(8)
        here, there, loss = self.here.balance(), self.there.balance(), lane(self.node, self.other.name)["loss"]
        return (
            here + there <= COUNT * EACH,
            f"a client that paid in {COUNT * EACH} has no more than that",
            (
                f"the node stood for {stood:.2f} s; {told.count('Ful')} Fulfills, {told.count('R00')} R00; "
                f"it has {here} here and {there} there; the honest lane shows a loss of {loss}"
            ),
        )
