"""A node whose only peer is a guide lists no table. Its first quote and payment to a stranger must wait for a lookup.

The guide is a mock that takes 0.3 s to answer. With --control it serves a table, as in a small network.
"""

import threading
import time

from gossip import Table, announcement, relay, table_of
from neighbour import FUND, USD, Member, lane, limits
from operators import need
from rawlink import Reader, blob, listed, raw, varint
from wire import CONTROL, run

OWN, GUIDANCE, ASK, ANSWER = (bytes([kind]) for kind in range(5, 9))


def guide(peer, own: bytes, known: list[bytes]) -> None:
    def say(message: bytes) -> None:
        peer.send(b"\7" + blob(b"\2" + message))

    say(GUIDANCE + b"\1\0\1\1\0")
    say(OWN + blob(own))
    while True:
        message = Reader(peer.gossip.get()[1:]).blob()[1:]
        if message[:1] == ASK:
            time.sleep(0.3)
            say(ANSWER + varint(Reader(message[1:]).varint()) + listed([blob(it) for it in known]) + b"\1")


def case(net):
    _, payee = net.line(2)
    seen = []
    for name in ("quoter", "payer"):
        node, odd = net.node(name, net.main_hub, "10000 USD"), Member(net.main_hub, money="100")
        for end in (node, payee):
            end.put(f"/v1/peers/{name}s-guide", {"key": odd.key, "lanes": limits(100, 50)})
        odd.order(FUND, payee, 100)
        near, far = odd.link(node), odd.link(payee)
        relay(near, far)
        need(
            "credit",
            lambda it=node, peer=f"{name}s-guide": lane(it, peer)["sendable"] and lane(payee, peer)["receivable"],
        )
        time.sleep(1)
        own = announcement(odd.secret, [(USD, raw(node.key)), (USD, raw(payee.key))])
        if CONTROL:
            Table(near).add(own, *table_of(far))
        else:
            threading.Thread(target=guide, args=(near, own, table_of(far)), daemon=True).start()
        need("the guide", lambda it=node: it.get("/v1/status")["known_nodes"] >= 2)
        began = time.monotonic()
        if name == "quoter":
            is_done = node.api("GET", f"/v1/accounts/main/quote?to={payee.address}&amount=1")[0] == 200
        else:
            is_done = node.pay(payee.address, "1", 5, mode="streamed").complete
        seen.append((name, is_done, round(time.monotonic() - began, 2)))
    return all(is_done and took < 2 for _, is_done, took in seen), "each is done within 2 s", str(seen)


run(case)
