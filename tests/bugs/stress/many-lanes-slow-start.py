"""A node with 640 peers of 64 lanes each, which is within its limits, takes tens of seconds to start.

The time grows with the square of the lanes. With --control each peer has 4 lanes.
"""

import os
import sys
import time

from operators import SetupError, network, within
from rawlink import text

PEERS, LANES = 640, 4 if "--control" in sys.argv else 64


def main():
    with network() as net:
        node = net.node("a", net.hub("york", *(f"A{index}:2" for index in range(64))), "100 A0")
        lanes = {f"A{index}@york": {"hold": "10", "cap": "5", "largest_packet": "1"} for index in range(LANES)}
        for index in range(PEERS):
            node.put(f"/v1/peers/p{index}", {"key": text(os.urandom(32)), "lanes": lanes})
        node.stop()
        began, node.process = time.monotonic(), net.spawn("node", node.config, node.log, {})
        within(80, lambda: node.request("GET", "/ready", None)[0] == 204)
        seconds = time.monotonic() - began
        print(
            f"expected a start within the 4 s that packets in flight last; saw {seconds:.1f} s for {PEERS * LANES} lanes"
        )
        return int(seconds > 4)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
