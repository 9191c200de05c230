"""A neighbour gets round the dust allowance by marking its dust as a reimbursement (Handover::Owed).

It sends 20,000 bundles of a billionth to a plain account that is no ILP client and has carried no packet.
With --control it sends them as ordinary payments, which get T05 once the allowance of 10,000 is used.
"""

import os
import time
from collections import Counter

from neighbour import FUND, USD, Member, hold, lane, limits, payment, secret_with
from operators import need
from wire import CONTROL, run


def case(net):
    hub = net.hub("york", "USD:2")
    node, odd = net.node("node", hub, "100 USD"), Member(hub, money="10")
    node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    odd.order(FUND, node, 10)
    need("the neighbour's credit", lambda: lane(node, "odd")["receivable"] == 10)
    peer, seen, began = odd.link(node), Counter(), time.monotonic()
    agreed = secret_with(peer, node)

    def dust():
        if CONTROL:
            return peer.prepare(USD, [], *payment(peer, agreed, node.address, "0.000000001"))
        preimage = os.urandom(32)
        return peer.prepare(
            USD, [], f"{node.address}.x", [(1, b"", preimage)], flags=b"\0\2" + preimage + os.urandom(8)
        )

    for _ in range(100):
        peer.send(*[dust() for _ in range(200)])
        for _ in range(200):
            answer = peer.answers.get(timeout=20)
            seen["Fulfill" if answer[0] == 3 else answer[10:13].decode()] += 1
    seconds = time.monotonic() - began
    time.sleep(2)
    return (
        seen["Fulfill"] <= 10_000 + seconds + 60,
        "about 10,000 of 20,000 dust payments are taken",
        f"{dict(seen)} in {seconds:.1f} s; the balance is {node.balance()}; at the hub the neighbour paid {hold(hub, odd, node)['captured']}",
    )


run(case)
