"""A neighbour at both ends of two relays withholds, repeats and forges marks and notices, while the relays crash.

With --unmarked it fulfils its own early bundles as a third relay, and never marks them.
"""

import os
import random
import sys
import time
from collections import Counter
from decimal import Decimal
from queue import Empty

import rawlink
from frame import run
from neighbour import USD, Bundle, fulfill_frame, lane, units
from operators import Network, Node, carries, need, within
from rawlink import OPEN, PREPARE, Peer, Reader, blob, listed, varint
from ring import Ring

rawlink.HELLO = b"\x0d\x1f"
EARLY = b"\2\0"
AMOUNT = Decimal("0.1")


def mark(id: bytes, deadline: bytes, tail: bytes | None) -> bytes:
    return b"\x0f" + listed([id + deadline + (b"\1" + tail if tail else b"\0")]) + b"\0"


def notice(id: bytes, *preimages: bytes) -> bytes:
    return b"\x10" + id + listed([blob(it) + b"\0" for it in preimages])


def reject(id: bytes) -> bytes:
    return b"\4" + id + b"\0T01\0\0\0"


def deny_all(peer: Peer, frame: bytes) -> bool:
    """Takes the place of an honest peer's books."""
    if frame[0] == OPEN:
        fields = Reader(frame[1:])
        for _ in range(fields.varint()):
            peer.send(reject(fields.take(8)))
            if fields.varint() == 1:
                fields.varint()
    return frame[0] == OPEN


def next_bundle(peer: Peer, seconds: float) -> Bundle | None:
    try:
        while (frame := peer.others.get(timeout=seconds))[0] != PREPARE:
            pass
    except Empty:
        return None
    return Bundle.read(frame)


def restart(ring: Ring, node: Node, sent: list[bytes]) -> None:
    """As the source it says that it still waits, so that the relay has no excuse for a lost flight."""
    node.restart()
    if node is ring.relay:
        ring.into = ring.odd.link(node)
        ring.into.send(ring.into.open(sent))
    else:
        ring.back = ring.odd.link(node)
    need("the link", lambda: carries(ring.relay, ring.far) and carries(ring.far, ring.relay))


def lie(ring: Ring) -> tuple[bool, str]:
    draw, seen, sent = random.Random(1), Counter[str](), list[bytes]()
    for turn in range(80):
        id, preimage, data = os.urandom(8), os.urandom(32), os.urandom(16)
        route, parts = [(ring.far.key, USD), (ring.odd.key, USD)], [(units(AMOUNT), data[:8] + bytes(8), preimage)]
        prepare = ring.into.prepare(USD, route, "g.self", parts, 4, id, EARLY)
        true = mark(id, ring.into.deadline(4), data[8:])
        others = [mark(id, varint(it), data[8:]) for it in (0, 2**64 - 1)] + [mark(id, ring.into.deadline(4), None)]
        marks = draw.choices([true, true, prepare, *others], k=draw.randrange(4))
        sent.append(id)
        ring.back.send(true)
        ring.into.send(true, prepare, notice(id, preimage), *marks)
        is_marked = next((it for it in marks if it != prepare), others[2]) != others[2]
        it = next_bundle(ring.back, 2 if is_marked else 0.05)
        if not it:
            continue
        if not is_marked or it.parts[0][2] != data:
            return False, f"a bundle arrived without its mark, in turn {turn}"
        fulfill, proof = fulfill_frame(it.id, it.value, [(preimage, b"")]), notice(it.id, preimage)
        lies = [notice(it.id), notice(it.id, bytes(32)), notice(it.id, preimage, preimage)]
        answers = draw.choices([proof, proof, proof, fulfill, fulfill, reject(it.id), *lies], k=4)
        first = next((it for it in answers if it not in lies), None)
        last_word = next((it for it in answers if it not in [*lies, proof]), None)
        seen.update(arrived=1, proved=first in (proof, fulfill), fulfilled=last_word == fulfill)
        ring.back.send(*answers)
        if seen["arrived"] % 8 == 0:
            restart(ring, draw.choice([ring.relay, ring.far]), sent)
    restart(ring, ring.far, sent)

    def books() -> tuple[dict[str, Decimal], ...]:
        return lane(ring.relay, "odd"), lane(ring.relay, "far"), lane(ring.far, "relay"), lane(ring.far, "odd")

    within(20, lambda: (now := books())[1]["owed"] + now[1]["lost"] == now[2]["earned"])
    paid, passed, got, given = books()
    earned = [paid["earned"], passed["owed"], got["earned"], given["owed"]]
    return (
        AMOUNT * seen["proved"] >= earned[0] >= earned[1] == earned[2] >= earned[3] > 0
        and earned[3] <= AMOUNT * seen["fulfilled"],
        f"of {dict(seen)} bundles of {AMOUNT}, the four ends of the lanes count {', '.join(map(str, earned))}",
    )


def fulfil_unmarked(ring: Ring) -> tuple[bool, str]:
    route = [(ring.far.key, USD), (ring.odd.key, USD), (ring.hub.key, USD)]

    def offer() -> bool:
        id, preimage = os.urandom(8), os.urandom(32)
        ring.into.send(ring.into.prepare(USD, route, "g.self", [(units(5), bytes(8), preimage)], 2, id, EARLY))
        if it := next_bundle(ring.back, 0.2):
            ring.back.send(notice(it.id, preimage), fulfill_frame(it.id, it.value, [(preimage, b"")]))
        return bool(it)

    # A process that waits for a core sends no bundle early, so the 30 count from the first that arrives.
    need("an early bundle", offer, 240)
    fulfilled = 1 + sum(offer() for _ in range(29))
    time.sleep(2)
    is_within, _, cost = ring.verdict()
    owed = lane(ring.far, "odd")["owed"]
    return is_within and owed == 0, f"for {fulfilled} unmarked bundles far owes {owed}, and {cost}"


def case(net: Network, _: bool) -> tuple[bool, str]:
    Peer.keep_books = deny_all
    return (fulfil_unmarked if "--unmarked" in sys.argv else lie)(Ring(net))


run(case)
