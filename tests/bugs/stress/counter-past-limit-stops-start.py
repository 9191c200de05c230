"""A lane's top-ups add up to more than 2^100 billionths. The node journals that total, and can never read it again.

The hold is 10^21 units, which is within the limit. The peer releases it at the hub, as any payee may, and the node
funds it again, three times. With --control the hold is 10^20, so that the sum stays within the limit.
"""

import sys
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from operators import SetupError, network, within
from rawlink import Caller, Peer, blob, last_panic, listed, public, raw, text, varint

HOLD = 10**20 if "--control" in sys.argv else 10**21


def hold(node):
    return node.peers()["odd"]["lanes"][0]["counters"]["hold_out"]


def main():
    with network() as net:
        hub, secret = net.hub("york", "USD:2"), Ed25519PrivateKey.generate()
        node = net.node("a", hub, "100 USD")
        hub.must("ledger", "deposit", node.invite, str(HOLD), "USD")
        hub.must("ledger", "deposit", text(public(secret)), "0", "USD")
        lane = {"hold": str(HOLD), "cap": "1000", "largest_packet": "100"}
        node.put("/v1/peers/odd", {"key": text(public(secret)), "lanes": {"USD@york": lane}})
        Peer(node, secret).send(b"\x09" + listed([blob("USD@york") + blob(raw(hub.key))]))
        at_hub = Caller(hub.port, secret)
        for _ in range(3):
            if not within(5, lambda: hold(node)["funded"] != hold(node)["released"]):
                break
            funded = int(hold(node)["funded"].replace(".", "")) * 10**7
            at_hub.send(b"\2\1\0\0" + listed([b"\2" + blob(raw(node.key)) + blob("USD") + varint(funded)]))
            time.sleep(1)
        if hold(node)["released"] == "0.00":
            raise SetupError("nothing was released")
        time.sleep(3)
        try:
            node.restart()
        except SetupError:
            print(f"expected the node to start; saw it exit with {node.process.poll()}: {last_panic(node)}")
            return 1
        print("expected the node to start; saw it start")
        return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
