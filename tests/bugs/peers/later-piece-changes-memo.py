"""A payer changes a receipt's memo with a later piece of the payment, after the payee has read it.

With --control both pieces have the same memo.
"""

import time

from neighbour import FUND, USD, Member, lane, limits, said, secret_with, units
from operators import Network, SetupError, need
from rawlink import blob, seal_part, varint
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    node = net.node("a", hub, "1000 USD")
    odd = Member(hub, money="500")
    node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(100)})
    odd.order(FUND, node, 500)
    need("the neighbour's credit", lambda: lane(node, "odd")["receivable"] == 500)
    peer, memos = odd.link(node), []
    to, secret = peer.destination(node.address, secret_with(peer, node))
    date = varint(int(time.time() * 1000) + 60_000)
    for number, memo in enumerate([b"order 1", b"order 1" if CONTROL else b"order 2"]):
        terms = varint(units(5 * number)) + varint(units(5)) + b"\1\0\0" + date + blob(memo)
        peer.send(peer.prepare(USD, [], to, [(units(5), *seal_part(secret, 256 * number, [(0x70, terms)]))]))
        if said(peer.answers.get(timeout=10)) != "Fulfill":
            raise SetupError("a piece was not taken")
        entries = node.get("/v1/accounts/main/history")["entries"]
        memos += [entry["received"]["memo"] for entry in entries if "received" in entry]
    return memos == ["order 1"] * 2, "the first memo to stay", str(memos)


run(case)
