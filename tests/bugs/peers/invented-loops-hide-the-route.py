"""A neighbour's announcements make a sound route vanish: payments fail at once and for good with F02, "no announced lanes lead" there.

The only real route is through a relay with a fee of 0.5%. The neighbour is a peer of both ends, under two keys, and invents
cheaper walks between its keys, each of which passes a node twice. It carries nothing. With --control it invents 3 walks, not 40.
"""

import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gossip import Table, announcement
from neighbour import USD, limits
from operators import need
from rawlink import Peer, public, raw, text
from wire import CONTROL, run

FOO = "FOO@york"


def case(net):
    payer, honest, payee = net.line(3)
    honest.put("/v1/fee", {"fee_ppm": 5000})
    new = Ed25519PrivateKey.generate
    first, last = new(), new()
    for node, secret in ((payer, first), (payee, last)):
        node.put("/v1/peers/odd", {"key": text(public(secret)), "lanes": limits(1000, 500)})
    need("the honest route", lambda: payer.pay(payee.address, "10").complete)
    twice = [new() for _ in range(3 if CONTROL else 40)]
    # Each walk is: first, a node in USD, a maker of its own, the same node in FOO, last.
    invented = []
    for node in twice:
        turn = new()
        invented.append(announcement(turn, [(USD, public(node)), (FOO, public(node))], converts=(USD, FOO)))
        invented.append(
            announcement(node, [(USD, public(first)), (USD, public(turn)), (FOO, public(turn)), (FOO, public(last))])
        )
    invented.append(announcement(first, [(USD, raw(payer.key))] + [(USD, public(node)) for node in twice]))
    invented.append(
        announcement(last, [(USD, raw(payee.key))] + [(FOO, public(node)) for node in twice], converts=(USD, FOO))
    )
    (table := Table(Peer(payer, first))).add(*invented)
    need("the announcements to be read", table.is_read)
    # For 15 s after a start no refusal is final.
    time.sleep(16)
    paid = [payer.pay(payee.address, "100", 10, mode=mode, minimum="99") for mode in ("auto", "whole", "auto")]
    return all(it.complete for it in paid), "three payments are complete, by the sound route", "; ".join(map(str, paid))


run(case)
