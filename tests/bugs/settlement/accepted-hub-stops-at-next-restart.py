"""A hub whose loss was accepted is stopped for every member again at its next plain restart.

The hub goes back for good, and loses five deposits to a. Its operator starts it once with accept_loss, as its log says,
and c and d pay again. The setting is removed after that start, as the guide says. At the next restart a shows the same
mark, and the hub refuses every order. With --control there is no further restart.
"""

import signal
import sys
import time

from operators import SetupError, need, network
from restores import has_hub, is_paid, payout, swap

CONTROL = "--control" in sys.argv


def main() -> int:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, c, d = [net.node(name, hub, "1000 USD") for name in "acd"]
        swap(hub, "snapshot", "snapshot")
        need("the hub", lambda: all(map(has_hub, (a, c, d))))
        for _ in range(5):
            hub.deposit(a, "5 USD")
        swap(hub, "latest", "snapshot")
        need("a to notice", lambda: "gone back" in a.log.read_text())
        hub.stop(signal.SIGTERM)
        hub.accept_loss()
        hub.start()
        if not is_paid(c, d, "first", 20):
            raise SetupError("no payout under accept_loss")
        if not CONTROL:
            hub.stop(signal.SIGTERM)
            hub.start()
        time.sleep(8)
        paid, last = is_paid(c, d, "second", 20), payout(c, d, "second")
        print(f"expected c's next payout paid; it is {last['state']} (waits_for {last.get('waits_for')})")
        return 0 if paid else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
