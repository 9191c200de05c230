"""Another member of the node's hub sends it transfers of one billionth, as fast as the hub allows, for 30 s.

The node keeps a row of history for each, with no allowance for dust. With --control it sends one a second.
"""

import os
import sys
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from floods import honest_payments
from operators import FLOOD, SetupError, network
from rawlink import Caller, blob, listed, public, raw, text

AT_ONCE, PAUSE = (1, 1) if "--control" in sys.argv else (90, 0.085)


def main():
    with network() as net:
        hub, secret = net.hub("york", "USD:9"), Ed25519PrivateKey.generate()
        node = net.node("a", hub, "100 USD")
        hub.must("ledger", "deposit", text(public(secret)), "0.01", "USD")
        member, until = Caller(hub.port, secret), time.monotonic() + 30 * FLOOD
        transfer = b"\3" + blob(raw(node.key)) + blob("USD") + b"\1\1" + blob("main")
        with honest_payments(node):
            while time.monotonic() < until:
                member.send(b"\2\1\0\0" + listed([b"\3" + os.urandom(16) + transfer for _ in range(AT_ONCE)]))
                member.frame()
                time.sleep(PAUSE)
        time.sleep(1)
        rows, cursor = 0, ""
        while cursor is not None:
            page = node.get(f"/v1/accounts/main/history?limit=10000{cursor}")
            rows, cursor = rows + len(page["entries"]), page["next"] and f"&before={page['next']}"
        size = sum(file.stat().st_size for file in (node.folder / "data").rglob("*") if file.is_file())
        print(
            f"expected at most about 10,030 rows of dust; saw {rows} rows for {node.balance() - 100:f} USD, and {size >> 10} KiB of data"
        )
        return int(rows > 10_000 + 100 * FLOOD)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
