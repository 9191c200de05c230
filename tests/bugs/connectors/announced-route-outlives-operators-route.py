"""A connector keeps a part of a prefix that the operator has routed elsewhere, if it announced that part first.

`wide` may announce within g and g.later.named. The operator then routes g.later to `chosen`. With --control it does so first.
"""

from operators import Network
from wire import CONTROL, Client, Prepare, broadcast, fulfill, plain, route, run

ANNOUNCED = ["g.later.x", "g.later.x.y", "g.later.named.z", "g.lateral"]


def case(net: Network) -> tuple[bool, str, str]:
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")

    def take(prepare: Prepare) -> bytes:
        return fulfill(prepare.data if prepare.amount else bytes(32))

    wide = Client(node, "wide", take, interledger={"accept_routes": ["g", "g.later.named"]})
    chosen = Client(node, "chosen", take)
    route("g.later.static", wide)
    if CONTROL:
        route("g.later", chosen)
    broadcast(wide, 1, new=[*ANNOUNCED, "g.later.static"])
    route("g.later", chosen)
    Client(node, "sender", balance="50").send(plain("g.later.x.bruno", "50"))
    broadcast(wide, 2, new=ANNOUNCED)
    node.restart()
    routes = sorted(node.get("/v1/settings")["routes"])
    return (
        chosen.balance() == 50 and routes == ["g.later", "g.later.named.z", "g.later.static", "g.lateral"],
        "g.later.x to follow the operator's route, and the other routes to stay",
        f"wide got {wide.balance()}, chosen {chosen.balance()}; the routes are {routes}",
    )


run(case)
