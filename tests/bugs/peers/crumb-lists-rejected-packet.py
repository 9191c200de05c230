"""For a billionth each, a neighbour with a bound of 20 has a node list 1,000 as unpaid, for packets that an honest client rejected.

It sends the client a packet marked `Once`, which the client rejects with F06. Then it "reimburses" that packet with a billionth,
and the node lists the rest. With --control it sends no reimbursement.
"""

import hmac
import os
from decimal import Decimal

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from gossip import table_of
from neighbour import FUND, USD, Member, lane, limits, units
from operators import Network, need
from rawlink import blob, raw
from wire import CONTROL, Client, reject, run, sha256, unpaid


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    node, odd = net.node("node", hub, "10000 USD"), Member(hub, money="20")
    client = Client(node, "acme", lambda prepare: reject("F06"))
    node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    odd.order(FUND, node, 20)
    peer = odd.link(node)
    need("credit", lambda: lane(node, "odd")["receivable"] == 20)
    (announced,) = [it for it in table_of(peer) if it[2:34] == raw(node.key)]
    own = X25519PrivateKey.generate()
    secret = sha256(own.exchange(X25519PublicKey.from_public_bytes(announced[35:67])))
    for _ in range(100):
        preimage = os.urandom(32)
        peer.send(peer.prepare(USD, [], client.address, [(units(10), b"", preimage)], flags=b"\0\1"))
        need("the client's Reject", lambda: b"F06" in peer.answers.get(timeout=5), 0)
        if not CONTROL:
            packet, terms = sha256(preimage)[:8], bytes(16)
            owed = b"\0\2" + own.public_key().public_bytes_raw() + packet
            proof = hmac.digest(secret, blob(b"owed") + packet + blob(client.address.encode()) + blob(terms), "sha256")
            peer.send(peer.prepare(USD, [], client.address, [(1, terms, proof)], flags=owed))
            need("the billionth to be taken", lambda proof=proof: proof in peer.answers.get(timeout=5), 0)
    listed = unpaid(node)
    return (
        not listed,
        "no packet that the client has rejected is listed as unpaid on a neighbour's word",
        (
            f"{len(listed)} listed, for {sum(Decimal(it['amount']) for it in listed)}; the neighbour paid "
            f"{lane(node, 'odd')['earned']:f}"
        ),
    )


run(case)
