"""A peer that names a mirror's key is accepted, and from then on the node dials that mirror at the peer's address.

Two such peers are added, and the mirrors restart. With --control the peers have keys of their own.
"""

import sys
import tomllib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import operators
from operators import HOST, SetupError, need, network, within
from rawlink import public, text

LANES = {"USD@york": {"hold": "1", "cap": "1", "largest_packet": "1"}}


def main():
    with network() as net:
        a, b = net.line(2)
        operators.PATIENCE_S, answers = 5, []
        for index, mirror in enumerate(tomllib.loads(a.config.read_text())["process"]["mirrors"]):
            key = text(public(Ed25519PrivateKey.generate())) if "--control" in sys.argv else mirror["key"]
            peer = {"key": key, "address": f"{HOST}:{net.ports()}", "lanes": LANES}
            answers.append(a.api("PUT", f"/v1/peers/new{index}", peer)[0])
        need("a payment", lambda: a.pay(b.address, "1").complete)
        a.stop_mirrors()
        for config in a.folder.glob("mirror-*/tallow.toml"):
            a.mirrors.append(net.spawn("mirror", config, a.log.with_suffix(".mirrors"), {}))
        pays = within(30, lambda: a.pay(b.address, "1", 2).complete)
        seen = "pays" if pays else "has paid nothing for 30 s"
        print(f"expected a node that pays once its mirrors are back; the peers got {answers}, and the node {seen}")
        return int(not pays)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
