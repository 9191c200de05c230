"""Two shared mirrors run under a limit of 1 GiB, and one client sends them 20 million empty batches.

They share out the machine's memory and not their own, so they abort, and an honest node cannot commit.
With --control the client sends a tenth of that.
"""

from frame import run
from operators import Network
from shared_mirrors import extend, share_mirrors

COUNT = 100_000


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    net.memory_bytes = 1 << 30
    node, callers = share_mirrors(net, hub)
    shop = node.open_account("shop", "USD")
    for caller in callers:
        try:
            for index in range(20 if control else 200):
                caller.send(extend(0, index * COUNT, COUNT, b"\0"))
        except ConnectionError:
            pass
    paid = node.pay(shop, "1", 20)
    alive = sum(mirror.poll() is None for mirror in node.mirrors)
    return paid.complete and alive == 2, f"expected 2 mirrors and a payment; saw {alive}, and it {paid}"


run(case)
