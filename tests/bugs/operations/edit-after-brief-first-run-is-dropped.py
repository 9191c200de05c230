"""A node is killed as soon as its first start is ready. A peer that is then taken out of its settings stays.

The data folder had not yet noted that the journal took the config. --control lets the first run last a second.
"""

import time

from frame import run
from operators import HOST, Network, Node
from pairs import without_table


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub, kept = net.hub("york", "USD:2"), 0
    other = net.node("other", hub, "1 USD")
    for name in "abcde":
        node = Node(net, name, "init", name, "--hub", hub.invite, "--asset", "USD")
        lanes = 'lanes."USD@york" = { hold = "10", cap = "5", largest_packet = "1" }'
        node.add_first_settings(f'[node.peers.other]\nkey = "{other.key}"\naddress = "{HOST}:{other.port}"\n{lanes}')
        node.start()
        time.sleep(control)
        node.stop()
        node.start()
        node.edit_settings(without_table("node.peers.other"))
        node.restart()
        kept += "other" in node.peers()
    return kept == 0, f"expected the peer to be gone from five nodes; it stayed at {kept}"


run(case)
