"""A node accepts, and hands on, a maker's snapshot with a lower sequence number than one that it handed on a second ago.

The maker's numbers are 4 s ahead of the clock, as after any maker's first start. Four neighbours ask each other, through
the node, for 1,100 invented makers, which pushes that maker out of the cache. With --control they ask for none.
It first checks that forged, expired and replayed snapshots are refused.
"""

import os
import threading
import time
from queue import Queue

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from operators import SetupError
from rawlink import Peer, Reader, add_neighbour, blob, listed, node_id, public, raw, varint
from wire import CONTROL, run


def snapshot(maker, lead=0, issued=0, lasts=30_000, signer=None, extension=b""):
    now = int(time.time() * 1000)
    head = blob(public(maker)) + b"".join(
        map(varint, ((now + lead) * 4096, now + issued, now + issued, now + issued + lasts))
    )
    text = head + blob(blob("USD") + b"\1\1\1\0\0") + blob(extension)
    return text + (signer or maker).sign(b"tallow snapshot 2\0" + text)


def case(net):
    node, offers, answers = net.node("a", net.hub("york", "USD:2"), "100 USD"), {}, Queue()
    secrets = [add_neighbour(node, f"odd{n}") for n in range(4)]
    peers = [Peer(node, secret) for secret in secrets]

    def serve(peer):
        while True:
            frame = peer.others.get()
            if frame[0] == 8:
                message = Reader(Reader(frame[1:]).blob())
                kind, id = message.varint(), message.varint()
                if kind == 2:
                    maker = [message.blob() for _ in range(message.varint())][-1]
                    peer.send(b"\x08" + blob(b"\3" + varint(id) + b"\1" + varint(60_000) + blob(offers[maker])))
                elif kind == 3:
                    answers.put(message.varint() and message.varint() and message.blob())

    def ask(maker, offer, asker=0, helper=1):
        offers[node_id(public(maker))] = offer
        via = [blob(node_id(key)) for key in (raw(node.key), public(secrets[helper]), public(maker))]
        peers[asker].send(b"\x08" + blob(b"\2" + varint(int.from_bytes(os.urandom(4))) + listed(via) + varint(99_000)))

    def is_taken(maker, offer):
        ask(maker, offer)
        return answers.get(timeout=5) == offer

    for peer in peers:
        threading.Thread(target=serve, args=(peer,), daemon=True).start()
    time.sleep(2.5)
    new = Ed25519PrivateKey.generate
    bad = [
        {"signer": new()},
        {"issued": -5000, "lasts": 4000},
        {"issued": 2000},
        {"lasts": 61_000},
        {"lead": -9000},
        {"extension": bytes(4096)},
    ]
    wrong = [it for it in bad if is_taken(key := new(), snapshot(key, **it))] + [{"maker": "another"}] * is_taken(
        new(), snapshot(new())
    )
    invented, maker = [new() for _ in range(1100 * (not CONTROL))], new()
    older, newer = snapshot(maker, 3900), snapshot(maker, 4000)
    began = time.monotonic()
    if not is_taken(maker, newer):
        raise SetupError("a sound snapshot was refused")
    wrong += [{"replay": "older"}] * is_taken(maker, older)
    for n, key in enumerate(invented):
        ask(key, snapshot(key), n % 4, (n % 4 + 1 + n // 4 % 3) % 4)
    for _ in invented:
        answers.get(timeout=5)
    time.sleep(0.2)
    went_back = is_taken(maker, older)
    return (
        not went_back and not wrong,
        "every bad snapshot is refused, and so is the older one",
        (
            f"bad ones taken: {wrong}; the older one is {'taken and handed on' if went_back else 'refused'} "
            f"{time.monotonic() - began:.1f} s after the newer; refusals: {node.get('/v1/prices')['counters']['rejected']}"
        ),
    )


run(case)
