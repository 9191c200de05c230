"""A node whose address is a host's name listens only for IPv4, though the name may lead to either version.

The name is never looked up.
"""

import socket

from firm import run
from operators import HOST, Network, Node, link, need, within


class Named(Node):
    def init(self) -> None:
        made = self.net.must(
            *self.init_arguments, "--address", f"a.invalid:{self.port}", "--dir", self.folder, "--json"
        )
        self.invite, self.key, self.address = (made.json()[field] for field in ("invite", "key", "address"))
        self.invite = self.invite.replace("a.invalid", "[::1]")


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b = Named(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD"), net.node("b", hub, "1000 USD")
    a.start()
    hub.deposit(a, "1000 USD")
    heard = [
        host for host in (HOST, "::1") if within(0, lambda to=host: not socket.create_connection((to, a.port)).close())
    ]
    link(a, b, "100 USD")
    need("a route", lambda: b.quote(a.address, "1"))
    paid = b.pay(a.address, "1")
    return heard == [HOST, "::1"] and paid.complete, "calls heard over both versions", f"{heard}, and {paid}"


run(case)
