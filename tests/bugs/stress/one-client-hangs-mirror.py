"""One client of two shared mirrors sends 8 MB of empty batches, and then 50 KB of requests to drop one batch each.

The mirrors count the batches as no memory, and go through all of them for each request. They serve nobody meanwhile,
so an honest node that uses them cannot commit. With --control the 8 MB are ordinary batches of 2,000 bytes.
"""

import sys
import time
import tomllib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from operators import Node, SetupError, network
from rawlink import Caller, blob, public, resident_mib, text, varint

CONTROL = "--control" in sys.argv
COUNT, BATCH = (50, blob(bytes(2000))) if CONTROL else (100_000, b"\0")


def extend(base, after, count):
    return b"\2\0\2\1\1\1" + varint(base) + varint(after) + varint(count) + BATCH * count


def main():
    with network() as net:
        hub, secret = net.hub("york", "USD:2"), Ed25519PrivateKey.generate()
        node = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
        configs = sorted(node.folder.glob("mirror-*/tallow.toml"))
        for config in configs:
            config.write_text(config.read_text().replace("clients = [", f'clients = ["{text(public(secret))}", '))
        node.start()
        hub.deposit(node, "100 USD")
        shop, before = node.open_account("shop", "USD"), resident_mib(node.mirrors[0])
        callers = [Caller(int(tomllib.loads(it.read_text())["listen"].split(":")[1]), secret) for it in configs]
        for caller in callers:
            caller.send(b"\2\0\0\1\0", b"\2\0\1\1\1")  # Ask, then claim epoch 1 of its own journal.
            for index in range(80):
                caller.send(extend(0, index * COUNT, COUNT))
        time.sleep(3)
        grown = resident_mib(node.mirrors[0]) - before
        if not node.pay(shop, "1").complete:
            raise SetupError("the first payment failed")
        for caller in callers:
            caller.send(*(extend(base, 80 * COUNT, 0) for base in range(1, 3001)))
        time.sleep(0.5)
        paid = node.pay(shop, "1")
        print(
            f"expected the honest node's payment to complete at once; saw it {paid}; a mirror grew by {grown} MiB for 8 MB"
        )
        return int(not paid.complete or paid.seconds > 2)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
