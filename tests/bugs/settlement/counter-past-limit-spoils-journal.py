"""Amounts that are all within the stated limit of 2^100 billionths can leave a node's journal unreadable for good.

A node has 10^21 at the hub, and a hold limit as large. The lane is closed and opened again, so the total that was ever
funded passes the limit. The node journals that total, and cannot read it back. With --control the amounts are 10^19.
"""

import sys
import time

from operators import SetupError, link, network


def main() -> int:
    big = str(10 ** (19 if "--control" in sys.argv else 21))
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, b = net.node("a", hub, f"{big} USD"), net.node("b", hub, "10000 USD")
        link(a, b, "1000 USD")
        time.sleep(16)  # Nodes release nothing in their first 15 s.
        for _ in range(2):
            a.must("peer", "close", "b", "USD")
            a.put("/v1/peers/b/lanes/USD@york", {"hold": big, "cap": "500", "largest_packet": "100"})
            a.pay(b.address, "1")
            time.sleep(1)
        try:
            a.restart()
        except SetupError:
            print(
                f"expected the node to start again; it exits {a.process.poll()}: {a.log.read_text().splitlines()[-1]}"
            )
            return 1
        print("expected the node to start again, and it did")
        return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
