"""Snapshots of prices for any methods."""

import time

from neighbour import units
from rawlink import blob, listed, public, varint


def snapshot(secret, unit, mids, others=None):
    now, deep = int(time.time() * 1000), varint(units(10**7))
    ladders = [blob(method) + b"\1" + varint(mids[method] * 10**12) + deep * 2 + b"\0\0" for method in sorted(mids)]
    rest = listed([blob(asset) + varint(mid * 10**12) for asset, mid in (others or {}).items()])
    head = blob(public(secret)) + b"".join(map(varint, (now * 4096, now, now, now + 3000)))
    text = head + blob(blob(unit) + b"\0\0" + deep + listed(ladders) + rest) + blob(b"")
    return text + secret.sign(b"tallow snapshot 2\0" + text)
