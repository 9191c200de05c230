"""A node whose two mirrors have a second client, which the script plays."""

import tomllib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from operators import Hub, Network, Node
from rawlink import Caller, public, text, varint


def share_mirrors(net: Network, hub: Hub) -> tuple[Node, list[Caller]]:
    """The running node, with 100 USD, and the other client's connections."""
    secret = Ed25519PrivateKey.generate()
    node = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
    configs = sorted(node.folder.glob("mirror-*/tallow.toml"))
    for config in configs:
        config.write_text(config.read_text().replace("clients = [", f'clients = ["{text(public(secret))}", '))
    node.start()
    hub.deposit(node, "100 USD")
    callers = [Caller(int(tomllib.loads(it.read_text())["listen"].split(":")[1]), secret) for it in configs]
    for caller in callers:
        caller.send(b"\2\0\0\1\x27", b"\2\0\1\1\1")  # Ask with every feature, then claim epoch 1 of its own journal.
    return node, callers


def extend(base: int, after: int, count: int, batch: bytes) -> bytes:
    return b"\2\0\2\1\1\1" + varint(base) + varint(after) + varint(count) + batch * count
