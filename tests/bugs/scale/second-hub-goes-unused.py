"""Two nodes have funded lanes in USD at two hubs. When their customers' hub stops, only one hold's worth arrives.

With conversion at par, all should arrive one for one and with no feed, up to the limit, which outlasts a restart.
"""

from firm import run
from operators import Network, link, need, within


def case(net: Network) -> tuple[bool, str, object]:
    york, paris = net.hub("york", "USD:2"), net.hub("paris", "USD:2")
    alice, bob = (net.node(name, york, "10000 USD") for name in ("alice", "bob"))
    for node in alice, bob:
        node.must("join", paris.invite)
        for hub in york, paris:
            hub.must("ledger", "deposit", node.invite, "10000", "USD")
        node.must("maker", "par", "USD@york", "USD@paris", "--limit", "1000")
    link(alice, bob, "200 USD@york")
    for node, peer in (alice, bob), (bob, alice):
        limits = {"hold": "200", "cap": "100", "largest_packet": "20", "count": 16384}
        node.put(f"/v1/peers/{peer.name}/lanes/USD@paris", limits)
    need("both lanes", lambda: [float(it["sendable"]) for it in alice.peers()["bob"]["lanes"]] == [200, 200])
    need("a route", lambda: alice.quote(bob.address, "1"))
    york.stop()

    def pays() -> bool:
        return alice.run("pay", bob.address, "10", "USD@york", "--timeout", "3").code == 0

    paid = 0
    while paid < 130 and pays():
        paid += 1
    alice.restart()
    seen = [paid, bob.balance(), pays(), "USD@paris more" in alice.run("status").out]
    for node in alice, bob:
        node.must("maker", "clear-position", "USD")
    wanted = [120, 11200, False, True, True]
    seen.append(within(10, pays))
    return seen == wanted, f"a hold and the limit to arrive, {wanted}", seen


run(case)
