"""Payouts that waited while the hub was restored are paid on the old data, before the node that can prove the loss dials.

Every node is up throughout. Six quiet nodes are each given a payout while the hub is down. Those that reach the hub before
a are paid, and are shut out once the latest data is back. With --control the payouts are made after a has noticed.
"""

import signal
import sys
import time

from operators import SetupError, need, network, within
from restores import has_hub, swap

CONTROL = "--control" in sys.argv


def main() -> int:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, *quiet = [net.node(name, hub, "1000 USD") for name in "acdefgh"]
        swap(hub, "snapshot", "snapshot")
        need("the hub", lambda: all(map(has_hub, (a, *quiet))))
        hub.deposit(a, "5 USD")
        hub.stop(signal.SIGTERM)

        def withdraw(node):
            return node.api("POST", "/v1/accounts/main/withdrawals", {"key": "rent", "amount": "10"})[1]["state"]

        if not CONTROL:
            for node in quiet:
                withdraw(node)
        time.sleep(4)
        swap(hub, "latest", "snapshot")
        need("a to notice", lambda: "gone back" in a.log.read_text())
        time.sleep(2)
        for node in quiet:
            withdraw(node)
        time.sleep(3)
        paid = [node.name for node in quiet if withdraw(node) == "paid"]
        swap(hub, "dropped", "latest")
        within(15, lambda: all(map(has_hub, (a, *quiet))))
        out = [node.name for node in quiet if not has_hub(node)]
        others = within(10, lambda: withdraw(a) == "paid")
        print(
            f"expected nothing paid on the old data; paid: {paid}; shut out: {out}; a can pay on the latest: {others}"
        )
        return 1 if paid else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
