"""A hub that has stopped all orders says that it is healthy, and so do the nodes that wait for it.

After a has proved that the hub went back, the hub's status names no problem and /ready is 204. At c the hub is up and
status names no problem. With --control the hub keeps its latest data, and so is rightly healthy.
"""

import http.client
import sys
import time

from operators import SetupError, need, network
from restores import has_hub, is_paid, swap

CONTROL = "--control" in sys.argv


def main() -> int:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, c, d = [net.node(name, hub, "1000 USD") for name in "acd"]
        port = net.ports()
        hub.add_config(f'[monitor]\nlisten = "127.0.0.1:{port}"\ntoken = "{"m" * 32}"')
        swap(hub, "snapshot", "snapshot")
        need("the hub", lambda: all(map(has_hub, (a, c, d))))
        hub.deposit(a, "5 USD")
        swap(hub, "latest", "latest" if CONTROL else "snapshot")
        need("a to connect", lambda: "gone back" in a.log.read_text() or (CONTROL and has_hub(a)))
        time.sleep(1)
        paid = is_paid(c, d, "rent", 35)
        probe = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
        probe.request("GET", "/ready")
        ready, status = probe.getresponse().status, hub.run("status")
        print(f"payout paid: {paid}; the hub's /ready: {ready}; its status exits {status.code}: {status.out!r}")
        print(f"at c: hub_up {has_hub(c)}, status {c.run('status').out!r}")
        says_nothing = ready == 204 and len(status.out.strip().splitlines()) == 3
        return 1 if not paid and says_nothing else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
