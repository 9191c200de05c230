"""What a mock neighbour announces, and the prices that it signs (docs/internals/sending.md)."""

import hashlib
import hmac
import math
import os
import threading
import time
from queue import Empty

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from neighbour import Bundle, units
from rawlink import Reader, blob, listed, node_id, public, varint

WIDE = 10**6

USUAL_LIMIT = units(10**7)


def hint(amount):
    digits = str(units(amount))
    return (1000 * max(0, len(digits) - 3) + int(digits[:3])).to_bytes(2, "big")


def announcement(secret, lanes, fee=0, converts=(), packet=WIDE, padding=0, methods=()):
    """`lanes` has (method, the peer's raw key). The sequence number is above any that a real node would use just now."""
    names = sorted({method for method, _ in lanes} | set(converts) | set(methods))
    rows = sorted((names.index(method), node_id(key)) for method, key in lanes)
    packed = b"".join(bytes([place]) + peer + hint(packet) + hint(WIDE) * 2 for place, peer in rows)
    exchange = X25519PrivateKey.from_private_bytes(hmac.digest(secret.private_bytes_raw(), b"exchange", "sha256"))
    text = b"\2" + blob(public(secret)) + blob(public(exchange)) + varint(time.time_ns()) + varint(fee) + b"\0"
    text += listed([blob(name) + bytes([name in converts]) for name in names]) + blob(packed) + blob(bytes(padding))
    return text + secret.sign(b"tallow announcement\0" + text)


class Table:
    """Serves announcements to the node at the other end of `peer`, as the protocol has it."""

    def __init__(self, peer):
        self.peer, self.log, self.held, self.served = peer, [], {}, set()
        threading.Thread(target=self.serve, daemon=True).start()

    def say(self, message):
        self.peer.send(b"\7" + blob(b"\2" + message))

    def add(self, *announcements):
        for each in announcements:
            self.held[fingerprint := hashlib.sha256(each).digest()[:8]] = each
            self.log.append(fingerprint)
        self.say(b"\0" + varint(len(self.log)) + varint(int.from_bytes(os.urandom(15))) + varint(len(self.log)))

    def is_read(self):
        return len(self.served) == len(self.held)

    def serve(self):
        while self.peer.is_up:
            try:
                message = Reader(Reader(self.peer.gossip.get(timeout=0.2)[1:]).blob()[1:])
                kind, tag = message.varint(), varint(message.varint())
                if kind == 1:
                    rows = self.log[(after := message.varint()) :][:4096]
                    self.say(b"\2" + tag + varint(after + len(rows)) + blob(b"".join(rows)))
                elif kind == 3:
                    wanted, batch, size = message.blob(), [], 0
                    for fingerprint in (wanted[at : at + 8] for at in range(0, len(wanted), 8)):
                        if size + len(each := blob(self.held[fingerprint])) > 64_000:
                            self.say(b"\4" + tag + listed(batch) + b"\0")
                            batch, size = [], 0
                        batch, size = [*batch, each], size + len(each)
                        self.served.add(fingerprint)
                    self.say(b"\4" + tag + listed(batch) + b"\1" + varint(len(wanted) // 8))
            except (Empty, OSError):
                pass


def snapshot(secret, mids, rung=USUAL_LIMIT, lasts_ms=3000):
    """Ladders without spread or position limit. `mids` gives each method's price in USD. A ladder has four rungs."""
    now, deep = int(time.time() * 1000), varint(units(10**7))
    ladders = [
        blob(method) + b"\1" + varint(int(mids[method] * 10**12)) + deep * 2 + b"\0\0" for method in sorted(mids)
    ]
    head = blob(public(secret)) + b"".join(map(varint, (now * 4096, now, now, now + lasts_ms)))
    text = head + blob(blob("USD") + b"\0\0" + varint(rung) + listed(ladders) + b"\0") + blob(b"")
    return text + secret.sign(b"tallow snapshot 2\0" + text)


def answer(peer, on_bundle=None, on_ask=None):
    """`on_ask(the maker's id)` gives a snapshot, or None for "I have none"."""

    def loop():
        while peer.is_up:
            try:
                frame = peer.others.get(timeout=0.2)
                if frame[0] == 2 and on_bundle:
                    on_bundle(Bundle.read(frame))
                elif frame[0] == 8 and (message := Reader(Reader(frame[1:]).blob())).varint() == 2:
                    id, via = message.varint(), [message.blob() for _ in range(message.varint())]
                    found = on_ask and on_ask(via[-1])
                    peer.send(
                        b"\x08" + blob(b"\3" + varint(id) + (b"\1" + varint(3000) + blob(found) if found else b"\0"))
                    )
            except (Empty, OSError):
                pass

    threading.Thread(target=loop, daemon=True).start()


def relay(inward, outward, rate=1, method=None, on_ask=None):
    """Passes each bundle to the last node, with `rate` of its value, and its answer back."""
    values = {}

    def forward(bundle):
        values[bundle.id] = bundle.value
        bundle.parts = [(math.ceil(amount * rate), *rest) for amount, *rest in bundle.parts]
        bundle.method = method or bundle.method
        outward.send(bundle.onward(outward))

    def back():
        while True:
            frame = outward.answers.get()
            if frame[0] == 3:
                (rest := Reader(frame[9:])).varint()
                frame = frame[:9] + varint(values[frame[1:9]]) + rest.data[rest.at :]
            inward.send(frame)

    answer(inward, forward, on_ask)
    threading.Thread(target=back, daemon=True).start()


def table_of(peer):
    """The announcements that the node at the other end holds."""
    (listing := peer.ask_gossip(b"\1\1\0", 2)).varint()
    fetched = peer.ask_gossip(b"\3\1" + blob(listing.blob()), 4)
    return [fetched.blob() for _ in range(fetched.varint())]
