"""A learned route stays for good once its prefix is taken out of `accept_routes`, even after it is withdrawn.

Connector `old` announces g.bank. The operator moves that prefix from its `accept_routes` to those of `new`. `old`
withdraws it and `new` announces it, but packets still go to `old`. With --control `old` keeps the right to it.
"""

from operators import need
from wire import CONTROL, Client, broadcast, fulfill, plain, run


def case(net):
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")

    def take(prepare):
        return fulfill(prepare.data if prepare.amount else bytes(32))

    old = Client(node, "old", take, interledger={"accept_routes": ["g.bank", "g.old"]})
    broadcast(old, 1, new=["g.bank", "g.old"])
    need("the route", lambda: "g.bank" in node.get("/v1/settings")["routes"])
    old.terms["interledger"]["accept_routes"] = ["g.bank", "g.old"] if CONTROL else ["g.old"]
    node.put("/v1/accounts/old", old.terms)
    new = Client(node, "new", take, interledger={"accept_routes": ["g.bank"]})
    broadcast(old, 1, new=["g.bank", "g.old"])  # The node asks for the whole table after an edit.
    broadcast(old, 2, withdrawn=["g.bank"])
    broadcast(new, 1, new=["g.bank"])
    Client(node, "sender", balance="50").send(plain("g.bank.bruno", "50"))
    seen = (
        f"the route is {node.get('/v1/settings')['routes'].get('g.bank')}; old got {old.balance()}, new {new.balance()}"
    )
    return new.balance() == 50, "a packet for g.bank to go to new", seen


run(case)
