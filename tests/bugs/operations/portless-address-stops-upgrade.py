"""A config on which 4724764 ran and paid stops the upgraded node.

A peer's address has no port. The link worked, since the peer dials in. With --control it has one.
"""

import signal

from frame import run
from operators import HOST, Network, carries, need, within
from programs import SECOND_RELEASE


def case(net: Network, control: bool) -> tuple[bool, str]:
    new, net.binary = net.binary, SECOND_RELEASE
    hub = net.hub("york", "USD:2")
    a, b = (net.node(name, hub, "100 USD") for name in "ab")
    address = f"{HOST}:{b.port}" if control else HOST
    lane = '{ hold = "50", cap = "25", largest_packet = "5" }'
    a.add_config(f'[node.peers.b]\nkey = "{b.key}"\naddress = "{address}"\nlanes."USD@york" = {lane}')
    a.restart()
    b.add_peer(a, "50 USD")
    need("a payment", lambda: carries(a, b) and a.pay(b.address, "1").complete)
    a.stop(signal.SIGTERM)
    net.binary = new
    a.launch()
    held = within(20, lambda: a.balance() == 99)
    return held, f"expected the upgraded node to serve; it does: {held}. {a.log.read_text().splitlines()[-1][-100:]}"


run(case)
